# Partial answers missed the recall on the shards that answered

A tester of the search killed one of four nodes with one replica per shard. Searches with `allow_partial` had a recall of 0.935 among the remaining items.

They were planned for the top k of the whole catalog, and the top k of three quarters lie a third deeper.

A router now plans such a search for the share of the rows that answered its previous one, and sends the nodes the deeper k. The recall is 0.957. Repeating a
partial search was rejected, because one that has waited for a silent node has no time left. So the searches that start before the first partial answer keep the lower recall.

Test: `test_partial_answers_meet_the_recall_on_the_answering_shards` in `tests/test_deep_recall.py`.
