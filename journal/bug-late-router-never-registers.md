# After a skip of epochs, a late router never delivered its upsert

**Found by** a tester of the operator's tools. etcd and the store were restored, and only a late router had the last
upsert. If the cluster had a blocklist, deleted items stayed visible, a lost takedown stayed lost, and the router was unready.

**Cause.** A deadlock. The router kept its table for the leader to see, but verified no blocklist, because the store's
epoch was higher. A router without its blocklist does not register, so the leader never saw it.

**Fix.** A router whose epoch etcd's table has skipped registers without a blocklist. It still answers nothing until it has
verified one.

**Cost.** None.

**Test.** `test_skip_of_epochs_keeps_the_upsert_of_a_late_router` in `tests/test_restored_tables.py`, with takedowns.
