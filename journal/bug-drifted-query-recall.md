# Queries far from all samples missed the recall

Found by a review. On a catalog in which each drifted query matches 10 items of different clusters, the recall at k=10 was 0.08.
Random vectors on 1M `easy` items had 0.82.

**Cause.** Such a query was recognized as out of distribution, but only got a lower tolerance. Its hits are in the tails of many
cells, for which the model predicts none, so no positive tolerance reaches them.

**Fix.** A query whose distance from its best cell is 1.35 times the calibrated limit scans every list. The distance is Euclidean
for `l2`, and otherwise the tangent of the angle. Both figures are now 1.00. The limit was stored already, so no format changes.

**Cost.** Such a query costs 35 to 40 times an ordinary one at k=300 on those 1M items, and more on larger catalogs. It exceeds the
scan budget, and continues as bulk work. On four catalogs, the farthest of 1,000 or 2,000 ordinary queries had a ratio of 1.07 to
1.25. A few percent of averaged queries exceed the ratio.

**What failed.** Continuing while a round finds [unexplained hits](bug-rebuild-recall-of-small-clusters.md) gave only 0.38: most
searches see none. A ratio of 1.2 doubled the mean cost of ordinary `easy` queries at k=10.

**Limit.** Queries that drift less keep the earlier rules. With Gaussian noise of 0.8 to 1.1 standard deviations, the library's
recall at k=300 was 0.938 to 0.943 on 1M `easy` items in 16,000 cells, and above 0.95 in 31,250 cells and on 200,000 items.

**Test.** `test_ivf_meets_its_recall_target_for_drifted_queries` in tests/test_ivf_recall.py.

## Drifted queries among the samples

A tester of the recall put 10 drifted queries among 2,000 samples, and their recall fell from 1.00 to 0.52. The limit was the 0.4%
quantile of the samples, and thus the distance of a drifted query, while the gates allow 1% to fail.

**Fix.** The limit skips the samples that are 1.35 times as far as the 2% quantile. The recall is 1.00 again. A refresh keeps the
limit of its base, so a stored version needs a full build or `rebuild`.

**Cost.** Up to 2% of the samples, instead of 0.4%, can be out of distribution, and scan all lists.

**Test.** The case of the same test with 5 drifted samples.
