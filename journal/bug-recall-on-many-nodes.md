# Shards of cells missed the recall at a small k on many nodes

A tester of the query path measured a mean recall of 0.884 at k = 10 on 48 nodes with release 0.2.0. With the index of format 3 that
catalog gave 0.969 at k = 10, but 0.869 at k = 1, and a unit test's catalog gave 0.891 and 0.417.

A node ends its search when the predicted misses are a fraction of its hits. Most nodes of a wide cluster have no hit, so each
applied the fraction to at least two hits instead. The misses of all nodes add up, and 48 nodes could together miss ten times what
calibration allows at k = 10. Skipped shards were not the cause: a hundredth of their tolerance changed neither figure.

That minimum is now at most the node's share of the catalog times its limit, so the sum no longer grows with the number of nodes. It
applies to hashed shards and to versions of earlier releases too. Nodes without hits scan more lists.

Test: `HitPredictorTest.ManyNodesTogetherHoldTheRecallOfASmallK`.
