# Hedging

## Problem

With 1% stragglers, 38% of the queries that touch 48 nodes are late. A hedge may split its shards over
several nodes, so the merge also needs an exact cover from overlapping replies.

## Hedged against tied requests

`scripts/benchmarks/tail_latency.py stragglers-144 stragglers-12`; medians of three runs on an idle
32-core machine. Tied here means two copies at once, with the router cancelling the slower. Nodes do not
cancel each other's copy when they start, which would not help with a reply that is delayed afterwards.

| Nodes | Mode | Late | p50 ms | p99 ms | Extra work | Node CPU us per query |
|---|---|---|---|---|---|---|
| 144 | off | 38.4% | 3.98 | 105 | 0 | 4,245 |
| 144 | adaptive | 0 | 3.57 | 8.06 | 1.1% | 4,298 |
| 144 | tied | 0 | 5.10 | 11.7 | 100% | 7,103 |
| 12 | off | 4.6% | 2.84 | 104 | 0 | 230 |
| 12 | adaptive | 0 | 2.81 | 6.95 | 1.05% | 216 |
| 12 | tied | 0.002% | 3.07 | 11.2 | 100% | 494 |

Adaptive hedging wins on every figure. `--hedging=tied` and `off` remain for comparison.

## What failed

- **A percentile and a budget do not prevent a hedge storm.** In virtual time at 85% load with no fault,
  13 to 25% of the queries were late. Replica choice was the first suspect, and twelve variants of it
  changed nothing. When all queues grow, the percentile lags, most sub-queries are hedged, and the saved
  budget adds tens of milliseconds to each queue. A floor of twice the recent mean latency, alone, gave
  0.00%. That model does not drop cancelled sub-queries, so it overstates the storm.
- **That floor is too cautious where round trips dominate.** See `--hedge-quantile` in
  [peak-hour.md](peak-hour.md).
- **Three copies** left 2 of 10,000 simulated queries on 144 nodes at 102 ms. The limit is four.
- **A histogram of the last 2,000 samples** adapted too slowly at a few queries a second, so expensive
  queries were hedged until they overloaded the nodes. It now also decays with time.

A node that leaves a ping unanswered is hedged outside the budget, so that a pause cannot exhaust it.

## A test that assumed a hedge

`test_hedges_reach_the_third_replica` delayed two of three nodes and required a winning hedge. In 14 of 60 runs
the router sent no hedge, because it chose the undelayed node first and that node stayed the cheapest. With each
node in turn as the undelayed one, 60 of 60 runs passed. The test makes a second hedge likely, but does not assert it.

## Without `--hedge-quantile`

The margins (1.25 times p95, twice the mean) exist because hedges lengthen the queues that they react to. They were
applied to the round trip too, which hedges do not lengthen. Nodes now report their queue and search time. The delay
is at least twice that part plus 1.25 times the rest, and its quantile moves from 1.25 x p95 to p93 as the network's
share grows. Its gain was not measured alone. With 1% stragglers on six servers, 3% of the sub-queries are hedges, and
the hedge delay is still the largest stage of the slowest 1%: about 10 of 21 ms.
