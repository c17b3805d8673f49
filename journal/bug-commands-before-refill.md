# Commands before the refill of etcd exited with 0 and did not apply

**Found by** testers of recovery and of recorded histories. A server with a new disk registered first in an emptied
etcd. `blocklist add` exited with 0 while the other servers returned the item, and `undrain-node` was undone.

**Cause.** The leader created a cluster and accepted commands for it, without reading the other clusters in the store.

**Fix.** Before a command, a cluster without an epoch looks in the store for one whose nodes have not all registered. The
store records each cluster's etcd endpoints, so an endpoint or a process in common shows that etcd has lost that cluster.

- If most of its nodes have registered with empty disks, the leader resumes it from the store, under the same identity.
  The missing nodes are then ordinary dead ones, and epochs, upserts and takedowns continue.
- Otherwise the command fails until a node with its disk registers, or the operator passes `--recover-cluster-id` or
  deletes the old tables.
- With nothing in common it is a second cluster, whose commands wait for the first 10 s of a term.

**Failed attempts.** The first fix took those 10 s as proof unless a process was shared, so servers with new names and
addresses formed a new cluster. It also let most hosts create a cluster anew, from epoch 1 and without the upserts,
because waiting for all of them left an operator with one host down no way forward. During the wait it answered
`UNAVAILABLE`, so after a second election the client gave up looking for a leader and exited with 1. The call now blocks.

**Cost.** One listing of `control/` per command before the first activation. One store write per term, and one table
when a node joins. A smaller new cluster on the same hosts or etcd endpoints needs the deletion of the old tables. A
cluster with other endpoints and other processes cannot be told from a second one. The command line's `rollout` sends no
`expected_epoch` of 0, so that it survives the resumption.

**Later.** Without a blocklist flag, a [refusal](bug-second-cluster-resumes-running-one.md) has replaced the resumption.

**Tests.** `tests/test_emptied_etcd.py`, and `test_takedown_before_the_refill_of_etcd` in `tests/test_new_cluster.py`.
