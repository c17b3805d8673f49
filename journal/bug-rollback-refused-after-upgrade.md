# Right rollbacks were refused after an upgrade from 0.2.0

**Found by** a tester of the upsert guards. For 7 days, the rollback of an exact catch-up was refused if it had recomputed values of
an item that upserts had changed before 0.2.0's last full activation. A rollback of that activation could not be reversed.

**Cause.** 0.2.0 compares only a sample of the upserts, so a new leader assumed that the activation had discarded them all.

**Fix.** If the table lists that rollout without `discard_upserts`, the log is recorded as sampled, and the comparison is completed when
it matters. For a catch-up, the log counts as withdrawn only if it is incomplete, or the rollback target has a value that it replaced.
The reversal of the rollback must pass the check that `rollout` of that version would.

**Rejected.** Trusting the option alone would undo a change outside the sample.

**Cost.** These comparisons read that log too. If 32 later rollouts have displaced the record, the activation counts as discarding.

**Tests.** In `tests/test_catch_up_rollback.py`, from `test_exact_catch_up_of_a_previously_upserted_item_rolls_back` to
`test_reversed_rollback_keeps_a_deletion_outside_the_previous_sample`.
