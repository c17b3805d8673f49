# Partial queries time out beside nodes that pause repeatedly (open)

- **Found by:** a tester of large responses, as a lead.
- **Symptom:** 34 of 100 queries with `allow_partial`, fetched attributes and a timeout of 400 ms failed with
  `DEADLINE_EXCEEDED`.
- **Cause:** The pauses had raised the hedge delay to about 100 ms. A node is pinged after that delay and abandoned after
  another, which in a later round is past the deadline.
- **Failed attempt:** Each wait was limited to a quarter of the remaining time, but at least twice the tenth percentile of the
  sub-query latency. One of 100 queries then timed out. But a tester of that change got partial answers without any fault: 40 of
  40 with distant nodes, and 16 of 3,600 on busy cores. That is worse, so it was undone. A floor for each node would cure only the
  first case.
- **Second attempt:** Only a wait that would reach the deadline was cut, to leave an eighth of the time. Distant nodes were no
  longer omitted (160 queries). But 45 of 80 queries with fetched attributes still timed out, against 65, in one run each, and the test
  still failed. It was not kept.
- **No complete fix exists:** A paused node and a slow, healthy one look the same until one of them answers. A query that must
  finish its later rounds by the deadline has to abandon the node at some earlier time, and a healthy node that answers just after
  that is omitted. A rule can only trade timeouts for such omissions.
- **Tests:** `EngineTest.PartialQueryAbandonsASilentNodeDespiteALongHedgeDelay` is an expected failure.
  `PartialQueryOmitsOnlyPausedShardsAfterALongHedgeDelay` checks the missing shards with a longer timeout.
