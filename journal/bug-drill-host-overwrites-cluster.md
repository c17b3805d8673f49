# A host of a finished drill overwrote the original cluster

**Found by** a tester of recovery. A host joined the original with the data directory of a drill. The leader adopted the
drill's table, which undid an upsert and a takedown.

**Cause.** A recovered cluster keeps the cluster id, and only the store's records were compared by their count of
recoveries.

**Fix.** Each recovery draws a random id, and tables, reports and saved blocklists are compared by both. Such a host is
now `other_cluster`. A new cluster id was rejected again: a flag left in a config file would then continue the outdated
cluster after the next loss.

**Cost.** A disk that survives from before the recovery has to be emptied, and a process of release 0.2.0 cannot join a
recovered cluster.

**Test.** `test_data_directory_of_a_drill_does_not_change_the_original` in `tests/test_new_cluster.py`.
