# A repair unloaded a shard's only serving replica

Found by a tester of placement. A set of mirrors got an auxiliary copy and was then killed. The copy answered until the
repair began and unloaded it. With the store unreachable, 1,279 of 1,279 queries then failed. `status` also reported no
serving replica while the copy served.

**Cause.** The planner counts the memory of auxiliary replicas as free. It gave that memory to other shards of the lost
set, and the copy yielded, as it also did to growing changes and to a waiting write.

**Fix.** Before any planning, `PromoteLastReplicas` turns a routable auxiliary replica into a regular one if no regular
replica of its segment serves. It is marked as leaving, like the source of a move. The planner therefore counts it, never
evicts it, and releases it once the others serve, so mirrors that return keep their shards. Only refusing to drain the
copy would have been too late, because the plan had already assigned its memory.

**Rerun.** With the store unreachable, 0 of 1,955 queries failed, and all `exact` answers were those of the mirrors. On
`ivf`, with the store, none failed; 5 of 41 approximate answers differed from the mirrors' after the kill, and 9 after the
repair. That was not analyzed; the shards are then in other merged lists.

**Cost.** A write can no longer reclaim the memory of such a replica.

**Tests.** `AuxiliaryReplicasTest.RepairUnloadsNoLastServingReplica` and
`LastServingReplicaOutlastsGrowingChangesUntilTheMirrorsServe`.
