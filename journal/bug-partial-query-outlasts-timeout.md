# Partial queries timed out beside nodes that paused repeatedly

- **Found by:** a tester of large responses, as a lead.
- **Symptom:** 34 of 100 queries with `allow_partial`, fetched attributes and a timeout of 400 ms failed with
  `DEADLINE_EXCEEDED`.
- **Cause:** The pauses had raised the hedge delay to about 100 ms. A node was pinged after that delay and abandoned after
  another, which in a later round is past the deadline.
- **Fix:** Each of the two waits is at most a quarter of the remaining time, but at least twice the tenth percentile of the
  sub-query latency, so that a distant node can answer. One of 100 queries then timed out, with two of three nodes paused.
- **Cost:** More pings. Late in a query, a node that stalls briefly is omitted sooner. With two of three nodes paused on a
  busy machine, 6 of 20 queries lost every shard and failed with `UNAVAILABLE`; 16 had timed out before.
- **Test:** `EngineTest.PartialQueryAbandonsASilentNodeDespiteALongHedgeDelay`.
