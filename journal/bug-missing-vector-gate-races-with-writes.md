# An activation did not count the writes of its last two seconds

Left open by [the previous fix](bug-missing-vector-gate-ignores-lag.md). A write in the old space only, just before a rollout into a new one, removed items beyond `--max-missing-vectors`.

**Cause.** Nodes count the missing vectors, and their reports are always somewhat old.

**Fix.** The log's fold counts, for each space, the changes that replace vectors without giving one there. The leader adds those after the reports' position to the reported count.
The activation carries the highest count that it tolerates, and the log's writer refuses it beyond that, in log order. Waiting for reports of the last such write would be simpler, but
never ends beside a stream, even with a generous limit.

**Cost.** An unreported change counts as an item even if its `add_vector` has followed. At the limit 0, a stream that sends the two vectors separately therefore delays the rollout.

**Tests.** `ClusterSchemaTest.ActivationIsRefusedAfterMoreRemovalsOfVectorsThanItAllows`, `LogStateTest.RolloutIntoAnotherSpaceCountsEachUnreportedRemoval`.
