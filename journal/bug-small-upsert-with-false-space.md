# A small upsert with a false space name passed (partly open)

**Found by** a tester of builds: 20 rotated rows were activated, and so were 32 noisy ones of a clustered catalog. A
developer's simulation of right upserts then found that the check also refused edits of loosely related variants.

**Cause.** Evidence must come from independent vectors, which three rules chose with a cosine limit of 0.25. Variants near
that limit counted as independent, and a small sample lost most of its rows. Fewer than 32 rows were not judged.

**Fix.** The old vectors are clustered by Ward's method, and each merge gives one contrast. That needs no limit, and keeps
all rows but one. The check judges 9 rows or more; below 32 it needs a higher correlation, and drops parallel contrasts.
Similarities that also hold between old and new vectors are no evidence.

Refused upserts in percent, before / after, at dimension 128, of 200 to 400 simulated ones per cell:

| Upsert | 9 rows | 12 | 20 | 28 | 32 | 64 |
|---|---|---|---|---|---|---|
| Rotation | 0 / 100 | 0 / 100 | 0 / 100 | 0 / 100 | 100 / 100 | 100 / 100 |
| Rotation, 30% noise | 0 / 0 | 0 / 56 | 0 / 100 | 0 / 100 | 100 / 100 | 100 / 100 |
| Rotation of 8 clusters, 60% noise | 0 / 0 | 0 / 1 | 0 / 43 | 0 / 94 | 36 / 100 | 100 / 100 |
| Rotation at rank 8, 30% noise | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 3 | 100 / 100 | 100 / 100 |
| Right: products with 10 distant variants | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 100 / 0 | 83 / 0 |
| Right: products that keep 3 common sizes | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 100 / 0 | 100 / 0 |
| Right: the common sizes change too | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 61 / 99 | 56 / 99 |
| The same with 70% noise | 0 / 0 | 0 / 1 | 0 / 11 | 0 / 24 | 100 / 100 | 100 / 100 |

**Fewer rows.** Eight rows give 7 contrasts, whose 21 signs cannot reach 5 standard deviations. Their values can: an edit draws
each cosine anew, with a variance of at least 1 / dimension, whatever its items have in common. So 5 to 31 rows are also
refused if they repeat the old cosines more precisely than that, at 5 standard deviations, with unrelated coordinates.
In percent, before / after, of 300 simulated upserts per cell:

| Upsert | 5 rows | 6 | 8 | 12 | 20 |
|---|---|---|---|---|---|
| Rotation | 0 / 92 | 0 / 100 | 0 / 100 | 100 / 100 | 100 / 100 |
| Rotation, 10% noise | 0 / 17 | 0 / 82 | 0 / 100 | 100 / 100 | 100 / 100 |
| Rotation, 30% noise | 0 / 0 | 0 / 3 | 0 / 45 | 58 / 99 | 100 / 100 |
| Rotation, 60% noise | 0 / 0 | 0 / 0 | 0 / 1 | 0 / 31 | 81 / 98 |
| Rotation at rank 8 | 0 / 16 | 0 / 31 | 0 / 51 | 0 / 74 | 0 / 94 |

Right edits of Gaussian, binary, sparse and topic vectors, and of variants, were refused no more often than before. With the
mean of the squared cosines in place of their median, 0.8% of the edits of 8 sparse vectors were. This test alone misses every
model whose noise is independent of the first one's, so it does not replace the other.

**What cannot be fixed.** A check sees only the base and the input. Let the items be independent Gaussian vectors, and let the
other model be a random rotation Q. For a new id, Qx has the distribution of a new item. For one replaced id, Qx has a uniform
direction that is independent of x, as an edit has; only the norm stays, and normalized vectors have none. The inputs have
equal distributions, so every check refuses right and wrong ones equally often. With n replaced rows, the only evidence is
their n(n-1)/2 similarities. Two to four rows have too few for the test above, unless a model kept them to many digits, as no
trained one does. Refusing all such upserts would refuse the edit of a single item.

**Cost.** An upsert of 5 to 31 replaced vectors now reads their old ones from the segments. The time was not measured.

**Regression.** The last two rows of the table were [refused more often](bug-edit-of-common-variants-refused.md) than before.
Dropping parallel contrasts in large samples too accepted most of them, but also every rotation at rank 4.

**Tests.** `tests/test_space_evidence.py`. The cases of
`test_upsert_with_a_false_space_is_not_activated` with new ids and with 4 replaced ones are expected failures.
