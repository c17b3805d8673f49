# An edit of products and their common variants was refused as another model (partly open)

**Found by** a developer's simulation of the fix for [small upserts](bug-small-upsert-with-false-space.md), which made it
more frequent: 99% of such upserts from 32 rows on, against about 60%.

**Cause.** The contrasts between two variants are parallel for all products, before and after the edit. These many strong
similarities passed for independent evidence. They cannot simply be dropped, because at a low rank all are strong.

**Fix.** Another model also keeps the weak similarities, and an edit does not. The check selects contrasts with old cosines
below 0.2, and regresses their new cosines on the old ones. If the slope is under 0.4 times that of all contrasts, and
lower by 3 standard errors, the upsert is an edit. Too few weak similarities prove nothing, so the refusal then stays.

Refused upserts in percent, before / after, at dimension 128, of 40 runs of the builder per cell:

| Upsert | 28 rows | 40 | 100 |
|---|---|---|---|
| Right: 3 common variants | 0 / 0 | 100 / 10 | 100 / 0 |
| Right: 2 common variants, 70% noise | 0 / 0 | 100 / 0 | 98 / 0 |
| Right: 3 common variants, 70% noise | 42 / 28 | 100 / 20 | 100 / 2 |
| Right: 10 common variants, 70% noise | 25 / 22 | 100 / 100 | 100 / 95 |
| Rotation, 60% noise | 100 / 100 | 100 / 100 | 100 / 100 |
| Rotation of 8 clusters, 60% noise | 95 / 95 | 100 / 100 | 100 / 100 |
| Rotation at rank 8, 30% noise | 0 / 0 | 100 / 100 | 100 / 100 |
| Rotation of products and 3 variants, 60% noise on each | 10 / 10 | 100 / 100 | 100 / 100 |
| The same with 100% noise | 0 / 0 | 100 / 88 | 100 / 100 |

**Cost.** The last row: a model that keeps only half of the weak similarities is halfway to such an edit. The ratio was
chosen on these inputs. With 0.5, that row fell to 68 and 55; with a third, more right upserts were refused.

**Other dimensions.** The limit of 0.2 suits dimension 128 only, so the check also tried one that scales with the
standard deviation of a random cosine. In percent, before / after, of 100 simulated upserts per cell:

| Right upsert with 3 common variants | 20 rows | 28 | 40 | 100 |
|---|---|---|---|---|
| Dimension 768, 70% noise | 56 / 41 | 80 / 13 | 98 / 3 | 0 / 0 |
| Dimension 768, 120% noise | 99 / 88 | 100 / 32 | 100 / 19 | 100 / 0 |
| Dimension 32 | 0 / 0 | 0 / 0 | 56 / 1 | 28 / 10 |

That was undone. A tester of builds found that it accepted 18 of 120 upserts of 50 rows from a retrained model of dimension 48,
against 6 before, and a few more at other dimensions. A mixed version is worse than a refusal.

**Not used.** The fit of the new vectors to the base's covariance shows nothing in an isotropic catalog, and would accept a
model that is rotated within the same subspace. Unchanged rows do not prove the model of a partly overwritten file.

Three further tests for an edit failed. The slope over all weak cosines, in place of a mutually weak set, refused more right
upserts at dimension 128. The slope over the smallest eigenvalues of the old similarities accepted 60% of the edits of 4
products with 10 variants, but also up to 98% of the upserts of a second model with shared latent factors. The slope over the
items' own weak cosines accepted 42% of those edits, and 11% more upserts of a second model of a clustered catalog.

**Why no check accepts them all.** Let a model be a table of vectors for the products and one for the variants, and an item
their sum plus noise. An edit of all those products and variants draws both tables anew, and so does training a second model.
The two inputs have one distribution, so a check accepts the edit exactly as often as it mixes these two models.

**Open.** With few products, many variants and much noise, the cosines of common variants are themselves weak. Below 32
rows, release b88edce refused none of these edits, but only because it judged nothing and let every other model activate.
That was worse: a refusal publishes nothing, and `--trust-space` overrides it.

**Tests.** `test_edit_of_products_and_their_common_variants_is_accepted` and
`test_retrained_model_of_categories_and_brands_is_refused`. `test_edit_of_few_products_and_many_common_variants_is_accepted` and
`test_edit_of_common_variants_is_accepted_at_other_dimensions` are expected failures.
