# Open: queries for a topic with fewer than k items miss the recall

Found by a tester of the recall. A full build has 200 topics of 500 items and 20 of 15. Queries for the small topics, 0.3% of the
samples, have a recall of 0.81 to 0.87 at k=100. The build of commit b88edce had 0.974 there, but 0.931 at k=10.

**Cause.** Training chooses 1,248 cells, and the best cell of such a query is as near as that of any other, so it counts as in
distribution. Its hits after the first 15 lie in the tails of distant cells, as those of a [drifted query](bug-drifted-query-recall.md)
do. The gates allow 1% of the samples to fail. That b88edce chose other cells is inferred from its scanned rows.

**What failed.** The out-of-distribution parameters raise the recall at k=100 only from 0.81 to 0.87.

**State.** The distance of the cell that completes k rows would identify these queries. Its limit must be calibrated for each k, or
every query would scan all lists in a catalog whose topics are all smaller than k. The stored calibration has no field for that.

**Test.** `test_topic_with_fewer_than_k_items_meets_the_recall_target` in tests/test_topic_recall.py is an expected failure.
