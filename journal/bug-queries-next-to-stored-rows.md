# Vector queries next to stored rows missed the recall under `dot`

**Found by** a tester of the recall. At k=10, queries near a product with 12 variants had 0.67 on hashed shards (0.2.0: 0.88) and 0.80 on
cells (0.58). Near a single item they had 0.92 to 0.94. `cosine`, `l2` and searches by id met the target.

**Cause.** Such a query is aligned with its hits' residuals. They were in the best cell, 5 to 6 deviations above its mean, and in bands
of short rows, for which the model predicted no hit. Small clusters with heavy-tailed norms failed in the same way.

**Fix.** After its calibrated lists, a search scans the other lists of the best 2 cells, and of more cells until that adds a quarter to
its cost. It omits the bands that cannot reach the threshold even with the longest residual that their cell admits. A round that finds
over a fifth of the hits is followed by as many cells again. This applies to lists that the router has chosen too, and to stored
versions. A model with one list per cell and no prior, as for `l2`, has no such round.

**Cost.** Ordinary queries take 1.2 to 1.5 times the CPU ([measurements](bug-long-rows-below-the-outlier-limit.md)). The best 2
cells have no cost limit, so a catalog with a few very large cells pays more.

**What failed.** A tenth of the cost left a first percentile of 0.7 on `easy` items with heavy-tailed norms. Scanning all bands up to
the last possible one read most of a catalog at a negative threshold, where only the last band has hits.

**Tests.** `test_queries_next_to_product_variants_meet_the_recall_target` in tests/test_topic_recall.py, and
`ExtraRowSelectorTest.FindsTheVariantsNextToAQuery`. Two tests of tests/test_live_recall.py need queries with a low recall, and no
longer found any. One now builds for a recall of 0.9, and the other has smaller topics.
