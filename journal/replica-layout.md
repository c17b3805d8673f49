# Replica layout

## Problem

A query should touch few nodes, and a failed node's load should fall on many. The worst minute of the
peak-hour scenario has both at once: shards are at two replicas, and one of 12 nodes is down.

## Options

- **Mirrored:** every zone has the same four sets of shards.
- **Spread:** each zone partitions the shards differently. A whole zone still covers all shards with 4
  nodes, so the steady fan-out is the same.

Both are one term in the solver's ranking: the number of segments that a candidate shares with the
nodes that already hold the shard, minimized or maximized. `experiments/replica_layout` places replicas
with the real planner, chooses them with the router's real `ReplicaChooser`, and models each node as a
queue (2 us per shard, 3 us per sub-query). It is a model: it has no hedging and no router cost.
Capacity is the highest load with a mean latency under 3 ms, relative to an ideal steady cluster.

| State | Spread | Mirrored |
|---|---|---|
| Steady | 1.01 | 1.01 |
| One node failed | 0.88 | 0.67 |
| Two replicas | 0.90 | 0.90 to 0.96 |
| Two replicas, one node failed | 0.78 | 0.47 to 0.60 |

Spread is the default. Its cost is fan-out after a failure (9.8 nodes against 8.0). With other than one
zone per replica, no zone holds a whole copy, and the planner mirrors.

## What was tried on the way

| Change | Two replicas, one node failed, spread |
|---|---|
| Layout applied to new replicas only | 0.66 (node 5 failed) |
| Also evict the old replica that shares most with its node | 0.71 (node 5), 0.67 (the worst node) |
| The router's replica choice was revised after these figures | 0.78 (the worst node) |

Wrong guess: that the layout alone decides this case. With the first replica choice, a node that held
the only live replica of a shard was in every query and took all its other shards too. Measuring one
fixed node also flattered the second row, so the experiment now takes the worst of twelve. The planner's
tie-breaking changed between the last two rows as well; the two gains were not separated.

Repair after 30 s evicts staged replicas to restore the active floor. In the model it raises capacity
from 0.78 to 0.83, at the price of fetching those staged replicas again.
