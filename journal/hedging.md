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

Adaptive hedging wins on every figure. `--hedging=off` remains for comparison, and `experiments/query_path_designs/run.sh` runs the others.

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

## Wide queries

On 144 machines with hashed shards, 10% of the queries took over 30 ms. Hedges that did not meet an injected delay almost never
won (0.6 wins of 1.3 hedges per query, with 0.5 injected delays). So most of a sub-query's variance is common to its query, such as
the router's own network queue, and a quantile over all queries is too late for a fast query and too early for a slow one.

`experiments/wide_hedging` simulates one router on hosts that stall for 5 ms seven times a second. With the old policy it gave a p50
of 19 ms, a p99 of 51 and 9% late, like the machines, but it was fitted to those. Results in 50,000 simulated queries:

| Policy | Hedges per query | Above 30 ms |
|---|---|---|
| The delay alone | 2.2 | 6.2% |
| Quantile 0.93, or 0.8 with a budget of 25% | 3.0, 6.0 | 6.6%, 7.0% |
| The last eighth of a query's sub-queries is late at 1.25 times their age (chosen) | 2.8 | 4.5% |

In shorter runs, a quarter or a half instead of an eighth spent the whole budget for no gain, and so did an early second hedge. What
remains are stalls of the router's and the client's hosts, which only the client can hedge.

With shards of cells at 40,000 QPS, hedging had made the cluster shed 22% of a load that it carried without. The three replicas of a
hot shard were all late by the global delay, and hedged to one another. A hedge now waits for twice its target's recent queue and
search time. The target's whole latency was tried first: it includes the common delay, and blocked the early hedges.
