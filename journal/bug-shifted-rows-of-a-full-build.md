# Searches by the ids of shifted rows missed the recall (partly open)

Found by a tester of the clients. 200 of 100,000 `trained` items have a common offset. After a full build, searches by their ids had a
recall of 0.78, and with a larger offset on 400,000 items as little as 0.34.

**Cause.** A prior predicts the scores of a band from the quartiles of its norms. The offset lengthens the rows without raising their
priority, so they lay in all cells and bands, and scored far above the prediction for each other. A search that met a few of them
ignored these [unexplained hits](bug-rebuild-recall-of-small-clusters.md) while they were fewer than it may miss.

**Fix.** A row whose norm is one interquartile range above the upper quartile of its band is an outlier. That rule takes the largest
such norms of each segment, until the outlier cell has 1% of the catalog or 1,000 rows. More than two unexplained hits now always
extend a search. The recall is 0.997 at k=10, and at least 0.953 up to k=1,000.

**Cost.** A model with a prior scans up to 1,000 more rows: 2% to 10% more work on 100,000 to 400,000 `trained` items. The rule for
unexplained hits adds 2% to 8% at k=100 to 1,000 on 1M `easy` items, and up to 15% on 400,000 of which 600 are shifted.

**What failed.** The rule for unexplained hits alone gives 0.81 at k=10, because most searches meet too few of the rows. That is the
recall of a stored version until a full build or `rebuild`, and of rows in small deltas, whose share of the outliers rounds to 0.
The Mahalanobis distance separates only about half of the rows.

**Still open.** Shifted rows whose norms stay ordinary are no outliers. An offset of 0.7 standard deviations, scaled back to the old
norms, has a recall of 0.89 at k=100 on three nodes. One of 0.8 on 400,000 `easy` items has 0.94 to 0.95 on one node, and 0.86 on six.
One of 0.55 meets the target in both cases. A build would have to measure searches by the id of every row.

**Tests.** `test_shifted_rows_of_a_full_build_are_found` in tests/test_upsert_recall.py.
`test_shifted_rows_with_ordinary_norms_are_found` is the expected failure.
