# A plan was accepted although its last hit was far below the prediction

A tester of the recall deleted whole topics of a version whose shards were assigned by topic. At k = 300, queries for them had a first percentile of 0.59.

**Wrong guess.** The known issue blamed nodes that plan for their proportional share. A trace of each search showed that those had 0.97 or more. The bad answers
were those whose router plan had been accepted.

**Cause.** A topic had 400 rows, so the plan predicted the 300th hit inside it. Its floor allows for 1.5 times as many rows, and so lay beyond the topic, at a
score of 0.3. The few other cells of the plan filled the answer above that floor, and the check asked for nothing else. With hashed shards, the nodes' counts of
rejected rows hide this. Here the one node that had the topic went deeper by itself, and so reported none.

**Fix.** The check that routers and nodes share now ends the trust in a plan if the last expected hit is over one deviation below its prediction. The router then
repeats the query, and every node plans for [hits in the tails](ivf-uncalibrated-tails.md). The mean is 0.990 and the first percentile 0.97, at about the same
cost. The check is one comparison, and the recall of ordinary queries did not change on six catalogs.

**Test.** `test_deleted_topics_of_assigned_shards_meet_the_recall` in `tests/test_deep_recall.py`.
