# The skip of epochs discarded an acknowledged upsert

**Found by** a tester of recovery. After a restore of etcd and the store, only a router held the last upsert. It started
after the leader had skipped 1,000,000 epochs, adopted the older version, and returned a deleted item.

**Cause.** Tables were ranked by the epoch with the skip.

**Fix.** The table's history shows that no activation followed the skip. Until one does, a process with a skipped epoch
keeps its table, and the leader adopts that with the same skip. Not skipping while a known router is silent was rejected,
because the backup need not list the router.

**Cost.** None measured. An activation before the process returns still wins.

**Test.** `tests/test_restored_tables.py::test_skip_of_epochs_keeps_the_upsert_of_a_late_router`.
