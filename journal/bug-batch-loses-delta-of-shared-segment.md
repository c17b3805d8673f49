# A long batch restarted if its retired version had a delta on a shared segment

Found by a tester of the recent fixes. A batch of 36 s ran on a refresh with an upsert of a shard that the refresh had not
changed. A rollback withdrew that version, and the next rollout retired it. The batch restarted on the active version and
exceeded its timeout of 46 s. No wrong answer was seen.

**Cause.** Nodes kept a retired version's deltas and manifest only beside its retired segments, whose assignments end once
their queries have drained. A segment that the active version shares stays assigned, so its delta was unloaded at once.

**Fix.** The routing table lists a retired version until every router has drained the earlier tables, by the rule for
assignments. Until then a node keeps the version's manifest and the deltas that it has loaded.

**Cost.** A load that needs the memory of those deltas waits for the batch, at most 315 s. A retirement that drains no
assignment takes one more table write.

**Tests.** `test_batch_keeps_a_retired_version_with_a_delta_on_a_shared_segment`;
`ReconcilerTest.DeltaOnASharedSegmentStaysWhileItsVersionIsRetired`.
