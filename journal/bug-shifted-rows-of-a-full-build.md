# Searches by the ids of shifted rows missed the recall

Found by a tester of the clients. 200 of 100,000 `trained` items have a common offset. After a full build, searches by their ids had a
recall of 0.78, and with a larger offset on 400,000 items as little as 0.34.

**Cause.** A prior predicts the scores of a band from the quartiles of its norms. The offset lengthens the rows without raising their
priority, so they lie in all cells and bands, and score far above the prediction for each other. Most searches meet too few of them
to see [unexplained hits](bug-rebuild-recall-of-small-clusters.md).

**Fix, in part.** A search now [scans the long rows](bug-long-rows-below-the-outlier-limit.md) of its merged lists, which include rows
that an offset has lengthened. Searches by their ids have a mean recall of 0.97 or more.

**Fixed later** by [cells of their own](ivf-group-cells.md). Until then, shifted rows whose norms stay ordinary had 0.90 to 0.92 at k = 10 to 100, up from 0.87 to 0.89. Their hits are 4 to 5
deviations above the means of cells that rank anywhere, and no property of a single row marks them.

**What failed.**

- Rows whose norm was one interquartile range above the upper quartile of their band became outliers, up to 1% of each segment. That
  gave 0.997 here, but a tester of the recall found that it broke searches by ordinary ids on shards of cells: 0.68 after a full build
  with one topic of long rows, and 0.76 after a refresh of heavy-tailed norms. Calibration encodes a hashed sample again, in which all
  long rows fit that limit, and so measured another index than the one that is served. The rule was undone before any release.
  Another attempt must decide per row, or give calibration the stored cells.
- That rule also missed shifted rows whose norms stay ordinary (0.89 at k=100 on three nodes). A build would have to measure searches
  by the id of every row.
- Extending every search with more than two unexplained hits gave only 0.81 at k=10, and was undone: with 30 long rows among the
  outliers, a query scanned 9.4% of a catalog, against 2.6% without unusual rows.
- The Mahalanobis distance separates only about half of the rows.

**Tests.** `test_shifted_rows_of_a_full_build_are_found` and `test_shifted_rows_with_ordinary_norms_are_found`.
