# An aborted validation counted as a full rollout, and hid a held one

**Found by** a tester of the commands; a regression of [an earlier fix](bug-commands-miss-validating-rollout.md).

**Symptom.** After `abort` of a validating upsert, `rollback` stayed refused until the next full rollout. After `abort` of
a validation beside a held version, `status` showed only the aborted one.

**Cause.** The controller recorded the kind of a version only after all reads of its validation. The status showed the last
rollout of each kind.

**Fix.** The kind is recorded as soon as the manifest is read. The status prefers a pending rollout to a later aborted one.

**Open.** Before the manifest is read, the kind is unknown, and the version counts as a full one; the opposite could let
`rollback` withdraw a good version. A cancelled call that still reads the store is recorded as failed even after a later
rollout was accepted, because calls have no order relative to the table's commands. Both only refuse a `rollback` without
`--from`, and no fix was attempted.

**Cost.** None.

**Tests.** `test_aborted_validation_of_an_upsert_is_no_full_rollout`. In `CommandsTest`: `AbortedValidationDoesNotHideAHeldRollout`,
and the expected failures `UpsertEndsTheRefusalForAnUnreadUpsert` and `LaterRolloutEndsTheRefusalForACancelledValidation`.
