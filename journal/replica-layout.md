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

The mirrored layout has since lost its flag and its code; it remains where zones and replicas differ in number.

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

## Groups

On separate machines the tail follows the number of hosts per query, and the peak hour needed `--mirrored-layout`.
Even that doubled the fan-out while staging: each half of the catalog is on three hosts, each host keeps a different
two thirds of it, and a query needs four of six.

With two replicas and equal load, no layout does better than half of the nodes. The question was how to get there
without moving a replica of the old version.

| Option | Outcome |
|---|---|
| Empty whole nodes of the old version | Not built. It keeps two hosts per query while staging, but two of six hosts then hold most of the new version, and do three times their share of searches after the activation. |
| Groups for the new version only, from a mirrored steady state | Not built. A third of the catalog straddles the halves, so the next rollout could not evict down to the groups. |
| Two copies in N/2 groups, each on a pair of nodes; the third copy completes each zone | Chosen. A zone still covers the catalog with N/3 nodes, and a rollout evicts exactly the third copy, so the layout reproduces itself. |

In the model, on 6 nodes, a staged query needs 3.0 nodes against 4.0, and 3.0 against 4.0 to 4.6 with a node down.
It costs two things. The router's greedy cover sometimes mixes zones in the steady state (2.1 nodes against 2.0; 4.3
against 4.0 on 12). And a group's node takes all the searches of its failed partner: a capacity of 0.51 against 0.77
until the repair, if searches are the whole cost. So a cluster of more than two nodes per replica spreads instead once
nodes measure over 5 ms per query. The first threshold was 250 us per group, against the cost of messages alone. Then the
index began to plan each sub-query in the node, which makes fan-out more expensive and the measurement higher, so that
threshold would have spread exactly where groups gain most. Both thresholds are reasoned, not measured.

Preferring the group inside the greedy ranking could not work: the ranking equalizes loads after each shard, which
overrides any preference. Groups are placed first, and the greedy solver completes the rest or replaces the attempt.

A node that returned empty used to load all its old replicas, a third of which the next wave evicted. The planner now
solves the next wave as if those loads had finished, and cancels the ones that the solution lacks.
