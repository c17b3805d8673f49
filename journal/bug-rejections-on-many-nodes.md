# Blocked best items lowered the recall on many nodes

A tester of the search blocked each query's best items. With 40 of them on 12 nodes, the recall at k = 100 was 0.897.

Each node rejected about 5 of its best rows where it expected 2, which chance explains, so none went deeper.

Nodes that do not go deeper now report both counts, and the router tests their sums. Above a tenth of k it repeats the query, with that excess in the
sub-queries. The recall is 0.965. Repeating without the excess gave only 0.927, because the parameters for k assume that the easy hits are among its hits.
Such a query costs a second round trip and search, and counts as a failed plan in the metrics. Other queries carry up to 9 more bytes in a reply. A node
or a router of the previous release ignores the fields.

A tester of this fix put each query's best 20 items again, unchanged. The replaced rows counted as rejected, so the router repeated 92% of the searches at
k = 10, which cost 87,000 in place of 10,000. A node now subtracts the deleted rows whose ids are among its hits. No search is repeated, and the cost is
12,000 (at k = 100: 31,000 in place of 28,000).

The low recall for a deleted topic on assigned shards had [another cause](bug-plan-accepted-below-its-prediction.md).

Tests: `test_blocked_best_items_on_many_nodes_meet_the_recall`, `test_replaced_best_items_do_not_repeat_the_search` in `tests/test_deep_recall.py`, and two smaller depths in
`test_recall_holds_below_excluded_or_blocked_best_items`.
