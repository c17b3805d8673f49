# A server with the disk of an earlier cluster served that cluster (W12)

**Found by** a tester of recovery: the server was ready, absent from `status`, and returned blocked items and an old version.

**Cause.** A process with an epoch ignores the table of another cluster, and the controller ignored its reports. Neither said so.

**Fix.** A process that finds another cluster with an epoch in its etcd records that in its saved table, answers no query and is unready
until etcd holds its own cluster again. `status` names it in `other_cluster`. A router also uses a blocklist only with a table of the
same cluster. Joining the other cluster was rejected: one wrong `--etcd-endpoints` would destroy state that a recovery may need.

**Cost.** The operator has to delete the data directory. A process that has never reached the new etcd cannot know.

**Tests.** `test_server_with_the_data_directory_of_another_cluster_answers_nothing`,
`SavedTableTest.ConflictWithAnotherClusterLastsUntilEtcdHoldsTheOwnOne`.
