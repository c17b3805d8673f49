# Partial answers missed the recall on the shards that answered

A tester of the search killed one of four nodes with one replica per shard. Searches with `allow_partial` had a recall of 0.935 among the remaining items.

They were planned for the top k of the whole catalog, and the top k of three quarters lie a third deeper.

A router now plans such a search for the share of the rows that answered its previous one, and sends the nodes the deeper k. The recall is 0.957. Repeating a
partial search was rejected, because one that has waited for a silent node has no time left. So the searches that started before the first partial answer kept the lower recall.

That reasoning was wrong. A silent node is abandoned after half of the timeout, and a repetition does not wait for it again. A search is now repeated once if
under 96% of the rows that it was planned for have answered, provided that four times the duration of its last reply remains. It costs those first searches a
second round, and counts as a failed plan. `test_first_partial_answers_of_a_router_meet_the_recall` sends them as one batch.

A tester of this fix then found that with shards assigned by topic, it lowered the first percentile from 0.90 to 0.70 at k = 10, and from 0.82 to 0.55 at
k = 300. The deeper k exceeded every limit, so a node that held all hits planned for its proportional share, even in a second round. It is now sent only
if each node returns a part of the top k, which restored 0.90 at k = 10, and changed nothing at k = 300. There the router's plan was the cause: it assumes
that every list lacks the same share. Nodes now plan the partial searches of assigned shards themselves, and the first percentile is 0.95. The cost of that is unmeasured.

Tests: `test_partial_answers_meet_the_recall_on_the_answering_shards` and `test_partial_answers_of_assigned_shards_meet_the_recall` in `tests/test_deep_recall.py`.
