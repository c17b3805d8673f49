# `rollout --dry-run` passed a version with a missing segment

**Found by** a tester, who saw it once. It repeats every time: the dry run exits with 0, and the rollout is rejected.

**Cause.** The validation reads the id lists and the fingerprints. Only the nodes read segments and deltas, and a dry run loads none.

**Fix.** A dry run checks that the store has each segment and delta, with its size. It skips those of the table's versions, which the
nodes may have although the store has lost them. The rollout is unchanged.

**Cost.** One request for each new segment or delta. Corrupt bytes of the right size still show only in the rollout.

**Test.** `test_failed_rollouts_in_a_row_leave_the_active_version_untouched`.
