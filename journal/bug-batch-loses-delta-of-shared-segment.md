# A long batch restarts if its retired version has a delta on a shared segment (open)

Found by a tester of the recent fixes. A batch of 36 s ran on a refresh with an upsert of a shard that the refresh had not
changed. A rollback withdrew that version, and the next rollout retired it. The batch restarted on the active version and
exceeded its timeout of 46 s. No wrong answer was seen.

**Cause.** `ListAssignedDeltas` keeps earlier deltas only for retired segments, whose assignment the controller ends once
their queries have drained. A segment that the active version shares stays assigned, so its delta is unloaded at once.

**Not fixed.** No change was attempted: a node has no signal for when to unload such a delta. The routing table would have
to list it until `HaveQueriesDrained`, or `RetirePreviousVersion` would have to wait, which delays rollouts.

**Test.** `test_batch_keeps_a_retired_version_with_a_delta_on_a_shared_segment` is a strict expected failure. It passes
with the upsert on the refreshed shard.
