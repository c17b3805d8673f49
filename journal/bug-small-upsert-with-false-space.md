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

**What cannot be fixed.** A new id has no old vector. If the catalog is Gaussian, rotated rows have exactly the distribution
of new items, so any check refuses both equally often. In another catalog they look like a new category. One replaced row
is likewise an edit. With n rows, the only evidence is n(n-1)/2 similarities, which a second model keeps only roughly.
Eight rows give 7 contrasts, whose 21 signs cannot reach 5 standard deviations; a lower limit would refuse right upserts.
An exact rotation of a few rows could be recognized, but no second model is one.

**Cost.** An upsert of 9 to 31 replaced vectors now reads their old ones from the segments. The time was not measured.

**Regression.** The last two rows of the table were [refused more often](bug-edit-of-common-variants-refused.md) than before.
Dropping parallel contrasts in large samples too accepted most of them, but also every rotation at rank 4.

**Failed attempt.** 5 to 31 rows were also refused if their contrasts repeated the old cosines more precisely than an edit's
variance of 1 / dimension allows. That caught exact rotations of 6 rows. A tester of builds found that it refused about one in
four upserts that reset 16 to 31 items to a placeholder, and edits of one-hot vectors, so it was undone
(`test_reset_of_items_to_zero_is_accepted`).

**Tests.** `tests/test_space_evidence.py`. Two cases of
`test_upsert_with_a_false_space_is_not_activated` are expected failures.
