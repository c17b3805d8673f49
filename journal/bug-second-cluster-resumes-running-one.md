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

**Open.** Without that flag, a cluster that has no leader at that moment is still resumed. The second leader then sees
exactly what it sees after a loss of most disks, so only a refusal of every resumption could prevent it. Host names and
machine ids were rejected: containers repeat them, and a reinstallation changes them.
`test_second_cluster_does_not_resume_a_stopped_one` is the expected failure.

**Tests.** `test_running_cluster_with_an_equal_etcd_endpoint_is_not_lost` and
`test_new_cluster_that_ignores_blocklists_resumes_no_stopped_one` in `tests/test_emptied_etcd.py`.
