# Lost fingerprints of cells made a right version look like another model

**Found by** a review of the fix for [a lost fingerprint](bug-lost-fingerprint-skips-space-check.md). The store kept only the
fingerprints of one category's cells. A version in which that category had changed was refused, with no override.

**Cause.** The remaining cells were judged as a random sample of the catalog.

**Failed attempt.** The items of the lost cells counted as unchanged, unless the remaining pairs kept their similarities as
another model does. A tester of builds then activated a whole catalog of a second model with `--accept-content-change`. That is
worse than a refusal, so the change was undone.

**Fix.** Before it refuses, the check samples the lost shards again from their segments, and compares once more. The loss is still
reported, and needs `--accept-content-change`. A shard whose segment is lost too stays out of the comparison, so the refusal remains
if the store has nothing of the unchanged items.

**Cost.** Only such a refusal reads more: the ids, metadata and up to all vectors of one lost shard at a time.

**Test.** `test_lost_fingerprints_do_not_make_a_changed_category_another_space`.
