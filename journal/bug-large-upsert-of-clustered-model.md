# A large upsert from a second model of a clustered catalog became active

**Found by** a tester of builds. Two models shared 20 topics and half of the variance within them. An upsert of 40 rows from the
second was refused, but one of 4,000 became active, and 0 of 20 of its items were found. Split builds had the same fault.

**Cause.** In a large sample, most contrasts are within a topic, where the models agree too little. They outnumbered the
contrasts between topics.

**Fix.** The last 32 contrasts, which are between the largest clusters, are also judged alone. Refused of 10 simulated upserts
of 400 rows at dimension 128, before / after, where each item's own part is 0.2:

| Noise of each model | 5 topics | 20 | 100 |
|---|---|---|---|
| 0.2 | 0 / 10 | 0 / 10 | 10 / 10 |
| 0.4 | 0 / 0 | 0 / 10 | 0 / 10 |

**Cost.** Of 960 simulated right upserts of 48 to 400 rows, one more was refused.

**Models that share little but a few topics** still passed. Five topics with new centres are nearly an edit of five products with
many variants. A gap that shrinks with the number of contrasts refused 8 of 10 of those upserts, but also 21 more right ones.

The tester also retrained ALS (dimension 64, 30 topics) on interactions of which a share was common. With half in common, an
upsert of 800 rows still became active, which release 0.2.0 refused. Refused of 10 simulated upserts:

| Common interactions | 48 rows | 100 | 256 |
|---|---|---|---|
| 30% | 0 | 0 | 1 |
| 50% | 0 | 1 | 7 |
| 80% | 3 | 10 | 10 |

Comparing 512 rows in place of 256 refused no more of them. Judging the last 32 and 64 contrasts by their signs alone refused 11
more of these 90, and 15 more right edits of common variants.

**Second fix.** The base's unchanged rows tell the two apart. An edited item is as near to them as before, and one from another
model is not. An upsert is therefore also refused if it meets the rule of 0.2.0 (32 rows that keep their similarities and lose their
coordinates), 90% of its rows are farther from their nearest unchanged row than before, and 80% of the unchanged rows from their
nearest changed one. Without the last condition, a tester had up to 45% of right edits of a few products refused. The ALS upserts of 100
to 800 rows are refused; that of 40 passes, as in 0.2.0. It reads nothing more. Split builds have only the first fix.

**Third fix.** That last condition let 600 to 1,200 rows of such a model pass if they covered at most half of the topics, as another
tester showed: the rows of the other topics are displaced only by chance. The check now asks where the changed rows go. It refuses if
90% are 1.1 times as far from their nearest unchanged row, they keep under 40% of that similarity above chance, and their cosine to
their old vectors is below 0.3. Directions are taken from the catalog's mean, and chance is the similarity of the negated vectors.
An upsert that meets the rule of 0.2.0 also reads the fingerprints of unchanged shards, until it has 4,096 unchanged rows.

Refused by the builder, at dimensions 8 to 256, with ALS and low ranks, for 5 seeds on hashed shards and 2 on cells:

| Upsert | Runs | Before | After |
|---|---|---|---|
| Another model, a part of every topic | 156 | 154 | 154 |
| Another model, a part of some topics | 205 | 16 | 190 |
| Another model, four whole topics | 49 | 1 | 0 |
| Right: edits of products, and moves to existing topics | 456 | 2 | 13 |
| Right: parts of topics move to new topics | 75 | 0 | 55 |

In the second row, 14 of the 15 misses have a dimension or rank of 8. Ten of the 13 refused edits change some variants of products
whose own part is 1.5 times that of their topic. In a simulation, the similarity above chance alone also refused many edits
of products whose own part equals it.

**Cost.** The last row and those edits need `--trust-space`.

**Fourth fix.** A tester found three regressions of the third:

- Another model passed if 15% of the items had no topic, since such items are never 1.1 times as far. The rule of the second fix is
  back beside that of the third, on the same sample, so whatever it refused is refused. The third also leaves such items out of its
  90%, if they are under half.
- Real vectors for some items with a common placeholder were refused, because the old similarity was 1. Duplicates no longer count
  as old neighbours.
- Moves to small topics were refused, because 4,096 rows lack most of those. Before the third rule refuses, it now compares all rows
  of the base.

Refused by the builder, for 3 seeds on hashed shards and 1 on cells; the last three rows are other runs:

| Upsert | Runs | Second fix | Third | Fourth |
|---|---|---|---|---|
| Another model, a part of every topic | 94 | 92 | 92 | 92 |
| The same, 15% or 30% of the items without a topic | 24 | 22 | 10 | 24 |
| Another model, a part of some topics | 122 | 10 | 114 | 114 |
| The same, 15% or 30% of the items without a topic | 24 | 0 | 4 | 24 |
| Another model, four whole topics | 28 | 1 | 0 | 1 |
| Right: edits of products, and moves to existing topics | 277 | 1 | 9 | 11 |
| Right: parts of topics move to new topics | 48 | 0 | 36 | 38 |
| Right: some placeholders are replaced | 14 | 0 | 12 | 0 |
| Another model, a part of 4 topics, of 300,000 or 600,000 items | 30 | 0 | 30 | 30 |
| Right: moves to small topics, of 600,000 items | 20 | 0 | 12 | 0 |
| Right: moves to other topics, on 48 cells | 40 | 6 | 7 | 6 |

**Cost.** The four added refusals of right upserts have dimension 8. An upsert that the third rule refuses on the sample reads the
whole base, one shard at a time: 2.1 s in place of 0.3 s for 600,000 rows of dimension 64, on 3 busy cores. `--trust-space` skips it.

**Also open.**

- On cells, the second rule sees only the cells of the replaced rows, so a move to the topics of other cells can displace most of
  its sample (the last row). With more cells it could accept upserts of another model that it refuses today, so it is unchanged.
- A move from near duplicates to wide topics keeps under 40% of the old similarity, and is refused. A limit by the catalog's typical
  similarity would turn the rule off where most items have no close neighbour. It was not tried.
- If the variance of coordinate i is 1/i in both models, as after PCA, and their axes differ, 800 rows from every topic passed in 5
  of 5 runs, also before the third fix (0.2.0: 3). By the tester's reading, the few dominant axes keep the correlation of similarities
  under the 0.5 that every rule needs, so these repairs do not reach it. Whitening the vectors first was not tried.

**Deleted variants.** A tester of the fourth fix edited whole products and deleted some of their variants in one upsert. All 10 were
refused, because the deleted rows counted as unchanged neighbours. They no longer do
(`test_edit_of_whole_products_that_deletes_some_variants_is_accepted`). Without deletions, 9 of 150 edits of 2 to 5 whole products are
still refused at dimension 32, and none at 128.

**Why the rest stays open.** Let an item be the centre of its topic plus noise. A second model draws the centres and the noise anew.
So does an edit that moves groups of items to new topics, and the two files have one distribution. If the groups are parts of topics,
the check refuses both. If they are whole, the edit is that of some products with all their variants, which is
[ordinary](bug-upsert-of-variants-refused.md), and the check accepts both. Only the size of the groups could be a hint.

**Tests.** `test_large_upsert_from_a_model_with_the_same_topics_is_refused`,
`test_upsert_from_a_model_that_shares_only_a_few_topics_is_refused`,
`test_some_topics_from_a_model_that_shares_only_its_topics_are_refused` and `test_edit_of_some_variants_of_a_few_products_is_accepted`.
For the fourth fix, `test_another_model_is_refused_despite_items_without_a_topic`,
`test_replacement_of_some_placeholders_is_accepted` and `test_move_to_topics_outside_the_fingerprints_is_accepted`.
`test_whole_topics_from_a_model_that_shares_only_its_topics_are_refused`, `test_parts_of_topics_that_move_to_new_topics_are_accepted`,
`test_move_to_the_topics_of_other_shards_is_accepted`, `test_move_from_near_duplicates_to_wide_topics_is_accepted` and
`test_upsert_from_a_model_with_decaying_variances_is_refused` are expected failures.
