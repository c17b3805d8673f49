# Commands before the refill of etcd exited with 0 and did not apply

**Found by** testers of recovery and of recorded histories. A server with a new disk registered first in an emptied
etcd. `blocklist add` exited with 0 while the other servers returned the item, and `undrain-node` was undone.

**Cause.** The leader created a cluster and accepted commands for it, without reading the other clusters in the store.

**Fix.** A cluster without an epoch accepts no command for 10 s if another one in the store lists live nodes that have
not registered. If the two share a process's name and address, takedowns stay busy until those nodes register,
and other commands while half of them are missing. Waiting for all of them kept an operator from creating a cluster anew
with one host down.

**Cost.** One listing of `control/` per command before the first activation. A smaller new cluster on the same hosts
needs `--recover-cluster-id`, or the deletion of the old tables. Without a shared node, a refill cannot be told from a
second cluster after the 10 s.

**Test.** `test_takedown_before_the_refill_of_etcd` in `tests/test_new_cluster.py`.

**Open.** If only servers with new names and addresses register, `blocklist add` still exits with 0 while the old servers
return the item. With two such servers a rollout succeeds too, and the old ones are then refused as `other_cluster`. The
`emptied_etcd` tests of `tests/test_known_issues.py` show both.

A rollout by most hosts with new disks therefore still starts a new cluster, without the upserts and from epoch 1.
`test_rollout_after_the_loss_of_most_disks_does_not_repeat_an_epoch` is its expected failure.

Each election restarts the 10 s. One test run on a loaded machine had a second election, so the command reached its
default timeout of 20 s and exited with 1, not 75. These tests now pass a longer `--controller-timeout`.
