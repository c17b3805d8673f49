# An activation beside a large write fails searches

**Found by** a tester of recorded histories. A refresh, or another alias's rollout, activated while a hot shard's nodes applied 100,000 to 200,000 vectors.
Every search of the new version failed for 0.7 to 4.1 s. It was a regression: commit 44a003a4 ends such a rollout only after the write is applied.

**Cause.** A router pins all versions in use at one position, which stayed at that of the lagging nodes. The new replicas were loaded on nodes that had already applied the
write, and have no earlier state. A refresh whose export includes the write fails in the same way, because no answer may precede an export.

**Fix.** A node reports, for each version, the lowest position at which all its replicas answer. The leader activates a staged version only when every shard of it, and of each
version in use, has that position on as many replicas as a router needs: two, or one if there are at most two. So one stuck node delays nothing. A tester of the fix showed that a replica without a lease must count among the three, because routers still use it. The position is fixed when
a replica loads, so a stream of writes does not move it, and the rule needs no state in the leader. A rollback to the resident version does not wait.

**Not chosen.**

- Replaying one entry at a time, so that a new replica has the earlier states. A write of 64 MiB causes a checkpoint, which has none.
- Awaiting the end of the log at which staging finished. It needs no new field, but every rollout beside a stream would wait for the next report of every node.

**Cost.** The activation waits until the write is applied, and up to a second more for the nodes' reports. `status` names the nodes. Nodes of an earlier release report no position, so nothing waits for their replicas.

**Tests.** `LogStateTest.ActivationWaitsForTheNodesThatHoldBackTheRoutersPosition` and `ReplicaManagerTest.ReplicaIsWarmOnlyWithTheLogAndItsMissingVectors`.
