# An epoch repeats if etcd is restored after the empty servers have started (open)

**Found by** a tester of recent fixes. A rollback was served during a store outage, and every disk was lost. The servers
started empty, a recent backup of etcd was restored, and the next activation had the rollback's epoch.

**Cause.** A process marks a table `is_initial` only at its first read of etcd. These servers had read the empty etcd, so
their copies of the restored table counted as a confirmation of its epoch, and the leader skipped none.

**Fix.** None attempted yet. A candidate is to also mark a table of another cluster identity than the process's own. That
affects every recovery from an emptied etcd, and the mark must last until a leader has read it.

**Test.** `tests/test_known_issues.py::test_restore_of_etcd_under_empty_servers_does_not_reuse_an_epoch`, an expected failure.
