# Refreshed product variants became outliers

Found by a tester of the recall. In a catalog with 10 variants per product, each refresh of 10% of the rows added 10% of the catalog
to every search, and the third was refused.

**Cause.** A refresh that replaced over 5% of its rows [measured the small clusters](bug-refresh-unmeasured-replaced-vectors.md)
among them. Every product is such a cluster, and the measurement, which follows the model's lists instead of a real search, moved
nearly all of them to the outlier cell.

**Fix.** That step is removed. Calibration judges such a refresh, and [the search](bug-rebuild-recall-of-small-clusters.md) finds
small clusters. After three refreshes a query scans 1.96% of the rows, against 1.84% in the base.

**What failed.** Counting the hits in the best 8 cells as found, as a search does after unexplained hits, changed nothing.

**Still open.** A refresh that changes at most 5% of its rows is still measured, and its variants become outliers: 2,000 replaced
rows add about as many to every search. The measurement would need real searches of the new segments.

**Tests.** `test_large_refresh_of_product_variants_has_few_outliers` in tests/test_topic_recall.py.
`test_small_refresh_of_product_variants_has_few_outliers` is the expected failure.
