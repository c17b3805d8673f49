# Returning mirrors unload the auxiliary copy that they need

Open. Found by a tester of the fixes; a regression of [the promotion](bug-repair-unloads-last-auxiliary-replica.md) of last
replicas. All mirrors of a slow set lost their leases for 6 to 12 s, and their auxiliary copy kept answering. It was
unloaded a second after they returned, and about 85% of the queries failed for 4 to 5 s, until a new copy served. Larger
shards add their load time.

**Cause.** `PromoteLastReplicas` turns the copy into regular replicas that are leaving. Once the mirrors serve,
`IsReleasable` drops them like the source of a move, and the set must saturate again to get a new copy.

**Proposed fix.** Record the promotion in the assignment, and make the replica auxiliary again instead of releasing it, so
that the retention decides. That needs a new field in the routing table and a change to the planner's releases, and has
not been tried. Reverting the promotion would restore a complete outage during a repair.

**Test.** `AuxiliaryReplicasTest.CopyKeepsServingWhenSaturatedMirrorsReturn`, an expected failure.
