# A second skip of epochs discarded acknowledged upserts

**Found by** a tester of recent fixes. After a restore of etcd and the store, the other processes started twice with empty
disks. The router that held the last upserts then dropped its table, and deleted items returned.

**Cause.** A regression: only the epochs of the last skip counted as skipped, although no activation had followed the first.

**Fix.** `GetEpochOffset` sums every skip since the last activation, and the leader aligns the returning table by that sum.

**Cost.** None measured.

**Test.** `tests/test_restored_tables.py::test_skip_of_epochs_keeps_the_upsert_of_a_late_router[2]`.
