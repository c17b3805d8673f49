# The first command after the loss of every disk can be refused (open)

**Found by** a tester of recent fixes. With etcd and every disk emptied, `rollout` does not resume a cluster that has a
blocklist, nor does `rollout --dry-run` resume any. `rollback` and Python's `roll_out` resume it, and then fail once with
`ABORTED`. Nothing is lost, and `undrain-node` resumes the cluster.

**Cause.** A rollout is validated against the new, empty cluster before the command resumes the lost one. The two clients
send the epoch that they read before the resumption, 0, as `expected_epoch`.

**Fix.** None attempted yet.

**Test.** `tests/test_known_issues.py::test_first_rollout_resumes_a_lost_cluster_with_a_blocklist`, an expected failure,
shows the first case.
