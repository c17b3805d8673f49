# Queries for a topic with fewer than k items missed the recall

Found by a tester of the recall. A full build has 200 topics of 500 items and 20 of 15. Queries for the small topics, 0.3% of the
samples, had a recall of 0.81 to 0.87 at k=100, and as little as 0.15 for one query.

**Cause.** The router ranks the cells by estimates from the signs of their centroids, and scores only the best 64 or more exactly.
All hits of these queries after the first 15 lie in far cells, whose scores differ by less than the error of an estimate, so whole
topics were missing from the ranking. The tolerance, 0.117, had been calibrated on queries whose hits are all in one topic.

**Fix.** If that error exceeds the deviation of the last ranked cell, `CellRanker::VerifyRanking` predicts the hits of the unscored
cells from it, and scores four times as many cells until they are below 1% of k. Such a query gets the tolerance of a filtered one.
Its recall is now 0.98 or more at k = 30 to 1,000 on one node. Nothing new is stored, so this serves stored versions too.

**Cost.** These queries cost 1.1 to 1.5 times as much on the node, and the router scores up to all cells for them. Ordinary queries
whose k exceeds their topic cost up to 8% more. Nothing changes where cells are wide, as for `trained` items.

**What failed.** The out-of-distribution parameters alone gave 0.87, and an exact ranking alone 0.948 to 0.951.

**Test.** `test_topic_with_fewer_than_k_items_meets_the_recall_target` in tests/test_topic_recall.py.
