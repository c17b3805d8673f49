# One recomputed tag field exempted all tags from the content gate

**Found by** a review of the gate. A version in a new space had right `cluster=` tags and shuffled `region=` tags, and passed.

**Cause.** `reassigned_tags` was skipped if the tags, taken together, followed the new vectors.

**Failed attempt.** The gate judged each field alone. A tester of builds found that it then rejected right versions: finer
levels of residual k-means codes explain too little variance, and a tier of the norm none. It was undone.

**Fix.** If the tags together follow the new vectors, a field that left its ids is exempt only if it depends on their directions or
on the ranks of their norms, by 5 standard deviations above chance. The other fields are judged together, as within one space.

Of 12 versions with recomputed codes and a shuffled `region=`, 4 were rejected before and all are now. Of 18 right versions with three
levels of codes or a tier of the norm, the same 8 are rejected as before. These have 2 shards, whose sample is too small for the
unchanged first condition. With 4 shards, none is rejected.

**Cost.** A field that changes on most items and shows no relation to the vectors now needs `--accept-content-change`, unless other
fields stay on their ids. Such fields also still hide a shuffled one.

**Open.** A tester of the fix confirmed the first three, each in a new space with recomputed cluster tags. No repair was tried.

- Tags without `=` form one field, so `cluster:N` exempts a shuffled `region:N`, as before the fix.
- An intact `category=` hides a shuffled `region=`, as it does within one space. Judging each field alone would reject every version
  with one field that changes each night.
- A right version whose `bucket=` is drawn anew is rejected; it passed before the fix. Its files are those of a shuffled field, so
  the gate rejects both or neither. The changelog has the upgrade step.
- Right versions with residual codes are rejected on 1 or 2 shards, as above.

**Tests.** `test_recomputed_tag_field_leaves_the_other_fields_checked`. `test_shuffled_tag_field_is_rejected_beside_other_fields`,
`test_redrawn_tag_field_is_accepted_in_a_new_space` and `test_residual_codes_are_accepted_on_two_shards` are expected failures.
