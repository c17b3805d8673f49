# Replica choice

## Problem

A query should touch few nodes, load them evenly and avoid a slow one, at a cost that does not grow with
the cluster.

## The cover

Capacity as a fraction of the ideal, in the queueing model of `experiments/replica_layout`:

| Design | Steady | One dead | Two replicas | Two replicas, one dead |
|---|---|---|---|---|
| Greedy by coverage, with prices within 1.5x treated as equal | 1.01 | 0.88 | 0.89 | 0.67 |
| Cost per shard plus an overhead; each shard to the cheapest chosen node | 1.00 | 0.85 | 0.88 | 0.77 |
| Also the better of two covers, and outstanding work counted in shards (chosen) | 1.00 | 0.89 | 0.90 | 0.78 |

In the first design, a node with a shard's only live replica was chosen by every query and then took all
its shards. The second cover alone lowers the steady fan-out from 4.4 to 4.1 nodes; four covers gave
4.0.

## The price

Percent of queries over 30 ms in virtual time (`experiments/query_path_designs/run.sh`):

| Policy | No fault, 85% load | Killed, 60% | Killed, 68% | Paused, 60% | 5x slower, 60% |
|---|---|---|---|---|---|
| Latency x outstanding work | 0 | 0 | 0 | 0 | 0 |
| Outstanding work | 0 | 0 | 0 | 0 | 0 |
| Random | 0 | 0.01 | 53.9 | 0.36 | 4.47 |

On a real cluster with one node 5x slower (`tail_latency.py failures`, three runs each), the worst
window's p99 was 8.1 ms (8.0-12.9), 9.8 ms (9.4-10.1) and 12.0 ms (11.9-12.1) in that order, and p50 was
1.83, 2.08 and 2.30 ms. Latency stays in the price because it gives the best medians and fewer sub-queries
with a slow node (4.9 against 5.1 per query in the model). Its range overlaps that of outstanding work
alone, so the evidence against that policy is weak.

## Lasting queues and auxiliary replicas

On separate machines the round trip is 14 to 20 ms, so a queue of 10 ms raised a saturated mirror's price by only half. The price now also grows by its own value for each
millisecond of the node's queue time, averaged over 32 frames. [An earlier attempt](noisy-hosts.md#what-did-not-help) used the latest load, to which all threads reacted at once.

A node's auxiliary replicas compete like a further node. Treating them as its other shards would look like a crossing cut, and the covers would then prefer one zone.

All figures are from `experiments/scatter_model`, one seed: p99 in ms, and the percent above 30 ms.

| Design | `slow hosts` | `auxiliary, slow set` | `auxiliary, overload`: failed | `rollout, busy` |
|---|---|---|---|---|
| Latency and frames in flight | 65, 8.7 | 52, 9.8 | 19% | 41, 3.1 |
| With the queue, at a unit of 2 ms | 56, 6.6 | 37, 4.2 | 19% | |
| With the queue, at 0.7 ms (1 ms is chosen) | 52, 6.2 | 37, 3.7 | 19% | |
| Without the queue, and a penalty of 1.5 for auxiliary replicas | | 68, 12.6 | 27% | |
| Without the queue, and a part of a copy costs as much as its costliest other part | | 66, 11.9 | 24% | 44, 3.4 |

The penalty was meant to spare idle clusters the further frames, but a query there has 8.01 sub-queries without it. The last row was meant to keep a batch from a fast part whose
complement is slow; the maximum of noisy prices only sent too much to the whole hosts. `busy` and `noisy` did not change with the queue. In `experiments/replica_choice`, a killed node at 68% load
went from 17 to 11 ms, and the goodput of an overload with a dead node from 35 to 40%. **Searches of 40 ms on 48 nodes went from 82 to 107 ms,** because single queues there are random.
