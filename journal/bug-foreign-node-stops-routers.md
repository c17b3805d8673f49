# A node of another cluster stopped every router that restarted

**Found by** a tester of recorded histories. One server had the data directory of an earlier cluster. A router that then
restarted or paused failed all queries.

**Cause.** The node announced its higher table number, and the router waited for a table that it can never adopt.

**Fix.** A node that has found another cluster in its etcd announces no table. It costs nothing.

**Test.** `test_data_directory_of_a_drill_does_not_change_the_original` in `tests/test_new_cluster.py`.
