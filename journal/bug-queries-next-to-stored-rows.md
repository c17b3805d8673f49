# Vector queries next to stored rows miss the recall under `dot` (open)

**Found by** a tester of the recall. At k=10, queries near a product with 12 variants had 0.67 on hashed shards (0.2.0: 0.88) and 0.80 on
cells (0.58). Near a single item they had 0.92 to 0.94. `cosine`, `l2` and searches by id meet the target.

**Cause,** by reading. Such a query is aligned with its hits' residuals, so the model underestimates their lists. Only the calibration
of searches by id covers that, and nothing marks the query as unlike the samples.

**Not attempted yet.**

**Test.** `test_queries_next_to_product_variants_meet_the_recall_target` is an expected failure.
