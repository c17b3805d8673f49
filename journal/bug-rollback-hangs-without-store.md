# A rollback to a retired version hung while the store was down

**Found by** a tester of the operator's tools. With 9 nodes, 48 shards and 1.4 times the index in memory, the rollback
stayed in `staging`, although three disks had each shard. With 3 nodes it hung after a rolling restart and one aborted
rollout, or with 6 after a few upserts.

**Cause.** The planner may assign a replica to a node without its file, and that node asked only the peers to which the
segment was assigned. Second, a node derived the rollback target from the activations that it had seen. After a restart
it kept the most recently loaded files instead, which a later version displaced.

**Fix.** The table lists both rollback targets and their holders. `ChooseSegmentSources` appends those holders to the
peers, and `DiskRetention` keeps those versions. A restarted node reads their manifests from its disk, to keep their
quantizers and samples too.

**Cost.** A holder that hangs and is not yet suspect delays such a fetch by one peer timeout. The holders are the nodes
that had the segment assigned when the version was replaced; if all of them are down too, the fetch needs the store.

**Tests.** `SegmentSourcesTest.HoldersOfARollbackTargetComeLast`, `DiskRetentionTest.RestartKeepsBothRollbackTargets`,
`tests/test_node_disks.py::test_restarted_nodes_keep_the_rollback_target_through_an_aborted_rollout`.
