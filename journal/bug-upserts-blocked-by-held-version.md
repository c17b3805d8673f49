# A held version or one full node blocked upserts

Found by a tester of the commands. With a version held, a deletion of one item was refused after a server died, or after
the load rose. After a repair, one full node blocked all upserts. An upsert with a stale base was told to retry.

**Causes.** The prediction for an upsert included the held version's waves and its shortfall. Memory for deltas was freed
only by evictions on the same node. The check for a pending rollout preceded that of the base. A delta that two segments
shared was counted for only one of them, by the planner and by a node's report.

**Fix.** Beside a full rollout, an upsert's plan has only the wave of its merged shards. If the full version has a
shortfall without the upsert, only the upsert's own shards must fit. A node that can evict nothing moves a replica to
another. A stale base is reported first, unless that base is itself pending. Deltas count per segment.

**Cost.** Such an upsert waits for the move. With 1 of 12 nodes dead at 1.7 times and two versions resident, the tester's
sequence now passes 10 upserts of 2% instead of 4. The next is refused with only 2 replicas above the minimum left.

**Tests.** In `upserts_test.cc`, from `RunsWhileAHeldVersionLacksTheMemoryOfALostZone` to
`MovesAReplicaFromANodeThatCanEvictNone`.
