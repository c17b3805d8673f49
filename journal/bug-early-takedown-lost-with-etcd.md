# A takedown before `--recover-cluster-id` was lost if etcd was emptied again

**Found by** a tester of recovery. After the loss of every disk, `blocklist add` succeeded, and `rollout` recommended
`--recover-cluster-id`. A recovery on empty data directories then returned the item.

**Cause.** The leader accepted blocklist updates in place of a lost cluster if none of its nodes was missing, and saved them
under a temporary cluster id. A recovery replays only those of the id that its etcd holds.

**Fix.** A blocklist update is refused like every other command, until the operator has chosen a cluster.

**Cost.** Such a takedown must be repeated after the restart of the controllers. No node serves until then.

**Open.** With a blocklist flag, or on other addresses, the cluster is a new one and must accept takedowns. If its etcd is
emptied before the recovery, nothing tells it from an unrelated cluster of the store, whose updates, with their removals,
must not be replayed.

**Tests.** `test_loss_of_every_disk_keeps_the_upserts` in `tests/test_emptied_etcd.py`, and the expected failure
`test_takedown_of_a_new_cluster_survives_a_recovery_in_another_etcd` in `tests/test_new_cluster.py`.
