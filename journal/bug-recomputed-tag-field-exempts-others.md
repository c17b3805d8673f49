# One recomputed tag field exempted all tags from the content gate (open)

**Found by** a review of the gate. A version in a new space had right `cluster=` tags and shuffled `region=` tags, and passed.

**Cause.** `reassigned_tags` was skipped if the tags, taken together, followed the new vectors.

**Failed attempt.** The gate judged each field alone. A tester of builds found that it then rejected right versions: finer
levels of residual k-means codes explain too little variance, and a tier of the norm none. It was undone. A limit of 10 standard
deviations above chance accepted those codes, but not the tier, and is left to try with a test of the norms.

**Test.** `test_recomputed_tag_field_leaves_the_other_fields_checked` is an expected failure.
