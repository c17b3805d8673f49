# Queries for an added topic scanned every list

Found by a tester of the recall. After an upsert or a refresh added 20 topics to 1,200,000 items, a query for one of them cost 6 to
13 times an ordinary one, and about 70% of 1,500 such queries per second were shed or timed out.

**Cause.** The [rule for distant queries](bug-drifted-query-recall.md) set the tolerance to 0 from the distance to the trained cells
alone. The hits of these queries are in the outlier cell.

**Fix.** The router only marks the plan as distant, with the value 2 in the byte for an out-of-distribution query. A node scans the
outlier cell first, searches with the out-of-distribution parameters, and then scans all other lists unless the outlier cell has
most of its hits. On 400,000 items in hashed shards, such a query now costs 0.6 to 1.2 times an ordinary one, at a recall of 0.997.

**Cost.** A distant query takes up to two more rounds. A drifted query whose hits are mostly outliers gets no full scan.

**Still open.**

- The sum of two ordinary queries can be as distant as a drifted query, and then scans all lists for no gain in recall: 5 times the
  ordinary cost on those items. Removing the rule would restore a recall of 0.08 for drifted queries, which is worse.
  A bound per cell, from its longest residual, was computed outside the product. It leaves 2% to 6% of the rows on two catalogs of
  tight topics, but 85% on the one with drifted rows. It needs index bytes per cell on every node, and was not built.
- Each node decides for itself, so one that lacks the topic's rows still scans all lists. With shards of cells on 3 nodes, a query
  for an added topic costs 2.2 times an ordinary one.

**Tests.** `test_queries_for_an_added_topic_do_not_scan_the_catalog` in tests/test_topic_recall.py.
`test_sums_of_two_queries_do_not_scan_the_catalog` is the expected failure.
