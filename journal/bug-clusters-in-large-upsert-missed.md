# New clusters in a few percent of an upsert escaped its measurement

Found by a tester of the gates. With 200 rows of 10 new clusters beside 8,000 ordinary rows, the recall by their ids was
0.80 at k = 10, on shards of cells.

**Cause.** About 15 of the 600 item queries of [the measurement](bug-upserted-rows-missed.md) were in the clusters, too
few to fail its mean or its first percentile.

**Fix.** Up to 4,096 more item queries find the rows whose best 10 hits are concentrated in the upsert. These rows and
their hits are also measured on their own. The recall is now 0.998, and 0.957 for 200 clusters of 5 rows beside 20,000.

**Cost.** The additional queries scan the upserted rows. Ordinary hits of the clusters may become outliers too: 376 rows
in all for these 200. Upserts of 2,000 and 20,000 ordinary rows had none. A cluster without a sampled row still escapes.

**What failed.** Marking only the rows that a query with a low recall misses gave 0.861, and all of its hits 0.927.

**Test.** `test_small_clusters_in_a_large_upsert_are_found` in tests/test_upsert_recall.py.
