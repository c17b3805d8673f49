# Refreshed product variants became outliers

Found by a tester of the recall. In a catalog with 10 variants per product, each refresh of 10% of the rows added 10% of the catalog
to every search, and the third was refused.

**Cause.** A refresh that replaced over 5% of its rows [measured the small clusters](bug-refresh-unmeasured-replaced-vectors.md)
among them. Every product is such a cluster, and the measurement, which follows the model's lists instead of a real search, moved
nearly all of them to the outlier cell.

**Fix.** That step is removed. Calibration judges such a refresh, and [the search](bug-rebuild-recall-of-small-clusters.md) finds
small clusters. After three refreshes a query scans 1.96% of the rows, against 1.84% in the base.

**What failed.** Counting the hits in the best 8 cells as found, as a search does after unexplained hits, changed nothing.

**Small refreshes.** A refresh that changes at most 5% of its rows is still measured. With one seed in four, 8 of 600 searches by id
missed their product at k = 10, where 6 may. Two mistakes then made outliers of all 2,000 rows:

- The check marked the rows missed at every k, also the tolerated ones at k = 1,000. That gave 633 rows in place of about 50, above the
  limit of a tenth. It now marks only those of the kinds of query and the k that fail.
- Its 200 held-out queries may have 2 failures, which chance exceeds often. They now need 3 standard errors more to decide about all
  rows. Otherwise their own missed rows are marked too. The first check has no such margin, so it still sees a small new cluster.

**Tests.** `test_large_refresh_of_product_variants_has_few_outliers`, `test_small_refresh_of_product_variants_has_few_outliers` and
`test_few_missed_variants_do_not_make_outliers_of_all_rows` in tests/test_topic_recall.py.
