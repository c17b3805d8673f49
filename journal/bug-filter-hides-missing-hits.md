# A category filter ended its search early

A tester of the search filtered for a tenth of the topics, and got a recall of 0.867 at k = 30, with a first percentile of 0.33.

The model assumes that the filter passes the same share of every list, so it expected the best hits in the query's own topic, at a score of 0.75. The check
fits one offset, at the rank of the last observed row. That rank lay beyond the topic, where the prediction matched, so the search accepted hits of 0.27.

After each complete pass, the search now compares the prediction for its last expected hit with the observed score. If that is over a deviation lower, it
replaces the prediction, and the query counts as unusual. The mean is 0.960, for 1.9 times the cost. A random filter of 10% costs 1.0 to 1.2 times as much.

**Fixed later** by [wider tails](ivf-uncalibrated-tails.md). With a seventh of the rows far from their centroids, the first percentile was 0.6 to 0.77 and the mean at k = 10 was 0.943. The hits are then such rows,
in any cell. These attempts failed:

| Attempt | Outcome |
|---|---|
| The strictest parameters for every filter | No change |
| A check on at least 64 hits | 0.933 to 0.940, before the fix |
| Widening while a hit lies where the model predicts none | Under 0.01 more |
| Both | 0.97 at 2.7 times the cost, and nothing for a filter of 2% |

Tests: `test_category_filter_meets_the_mean_recall` and `test_category_filter_meets_the_first_percentile` in `tests/test_deep_recall.py`.
