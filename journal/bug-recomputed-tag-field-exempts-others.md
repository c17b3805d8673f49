# One recomputed tag field exempted all tags from the content gate

**Found by** a review of the gate. A version in a new space had right `cluster=` tags and shuffled `region=` tags, and passed.

**Cause.** `reassigned_tags` was skipped if the tags, taken together, followed the new vectors.

**Fix.** It omits only the fields that were reassigned and follow the vectors. The tags without a `NAME=` are one field.

**Cost.** A new space whose other fields are all redrawn on purpose now needs `--accept-content-change`.

**Test.** `test_recomputed_tag_field_leaves_the_other_fields_checked`.
