# Held rollouts reported another version's outcome

Found by testers of the control plane, of a shop's pipeline and of recorded histories. A hold that a catch-up replaced
was reported as active. A retried nightly job followed the rollout of another version and hung. A held resident version
was busy with itself.

**Cause.** A superseded rollout always became `complete`; a rollout of the active version returned any open rollout; and
only the table's `next` counted as the pending version.

**Fix.** A replaced hold ends as `aborted`, with the upsert's name. If that upsert is active already, the hold just
ends. `GetPendingVersion` covers a resident version, for joins, catch-ups and dry runs.

**Cost.** A catch-up of a held resident version is busy while clients use that version, because staging frees it.

**Test.** `CommandsTest.ReplacedHoldIsNotReportedAsActive`, `RetriedJobEndsWithoutAHold` and
`HeldResidentVersionIsJoinedAndReplacedByItsUpsert`.
