# An epoch repeats if etcd is restored after the empty servers have started

**Found by** a tester of recent fixes. A rollback was served during a store outage, and every disk was lost. The servers
started empty, a recent backup of etcd was restored, and the next activation had the rollback's epoch.

**Cause.** A process marks a table `is_initial` only at its first read of etcd. These servers had read the empty etcd, so
their copies of the restored table counted as a confirmation of its epoch, and the leader skipped none.

**Fix.** A process also marks the table if its own belongs to another cluster or is empty. A leader that asks a process
before it has read the restored etcd treats that answer as marked.

**Cost.** The epoch also skips if the leader changes before its next write after a recovery, and no process has kept a disk.

**Tests.** `test_restore_of_etcd_under_empty_servers_does_not_reuse_an_epoch` in `tests/test_restored_tables.py`, and
`SkipsEpochsIfEmptyNodesHaveNotReadTheRestoredEtcd`.
