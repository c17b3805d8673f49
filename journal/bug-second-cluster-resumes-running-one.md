# A second cluster took the identity of a running one

**Found by** a tester of recovery. Two clusters on two hosts shared a store, with equal process names and loopback
addresses. The second one's first rollout resumed the first, which then served the second's version and lost a takedown.
With only an etcd endpoint in common, the second one was refused for good.

**Cause.** Equal strings counted as proof that etcd had lost the cluster.

**Fix.** Before it resumes or refuses, the leader writes a probe to the store. A cluster whose leader deletes it runs
elsewhere, and is ignored. A cluster whose leaders recorded no endpoints answers no probe, and is never resumed. With
`--ignore-other-blocklists`, only a cluster that had that flag too can be the lost one.

**Cost.** Every leader looks for a probe once in 2 s. The first command of a cluster with an address in common waits up
to 2 s for a running cluster, and 5 s in each term for a lost one.

**A stopped cluster.** A cluster without a leader was still resumed, because the second leader sees exactly what it sees
after a loss of disks. Host names and machine ids were rejected as evidence: containers repeat them, and a reinstallation
changes them. So without a blocklist flag, commands are refused, and name the flag for each case. That costs one restart
of the controllers after the loss of every disk.

**Open.** With a blocklist flag, 0.2.0 created a cluster, so the command must succeed. The flag may be left from the lost
cluster's creation, so epochs and upserts must continue too. If most but not all nodes have registered, the leader
therefore still resumes the other cluster, also a stopped one.

**Failed attempt.** The leader created a copy under a new id instead. A tester of recovery showed that the original, which
knows nothing of the copy, came back through an etcd backup, an old disk or the next refusal's advice. That lost the copy's
takedowns, repeated its epoch, and locked out its servers. A link from the original to the copy would stop the original,
which is the damage that the copy was to avoid. A loss of disks is likelier than a second cluster with equal names and
addresses, so the copy was undone.

**Tests.** In `tests/test_emptied_etcd.py`: `test_running_cluster_with_an_equal_etcd_endpoint_is_not_lost`,
`test_new_cluster_that_ignores_blocklists_resumes_no_stopped_one`, `test_loss_of_every_disk_keeps_the_upserts`,
`test_etcd_backup_from_before_a_resumption_loses_no_takedown` and `test_second_cluster_does_not_resume_a_stopped_one`, whose
case with the flag is an expected failure.
