# A node deleted the only copy of a lost blocklist

**Found by** a tester of recovery. After a restore of etcd and the store, a server with 5,001 lost takedowns restarted
before the leader had merged them, and they were gone.

**Cause.** The cache kept only the blobs of the table's list.

**Fix.** It also keeps those of the saved list.

**Cost.** The disk space of one more list, until the merge.

**Test.** `tests/test_lost_takedowns.py::test_restart_before_the_merge_keeps_a_large_lost_list`.
