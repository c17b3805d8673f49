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

## Equal cuts

The groups above cut each zone differently. On 24 servers a query had 9 to 13 sub-queries instead of 8, a hedge needed two nodes, and a
zone was as fast as its slowest host. The model behind them was also wrong for `ivf`: it let a sub-query for some of a node's shards
cost their share, but that sub-query scans the whole merged list.

Now three *mirrors* hold the same six shards. The question was the rollout at 1.4x, where a node holds 8 shards and each version needs two
copies. In the table, a whole sub-query costs 1: 0.15 for the sub-query, 0.15 for each merged list, and 0.117 per shard. The figures are the
load of the busiest node per query, with 0.33 when steady. They are calculated, not measured.

| Old shards on the three mirrors | Sub-queries | Load | With the worst node down | Outcome |
|---|---|---|---|---|
| 4, 4 and 4 of the neighbours', in pairs as before | 12 | 0.38 | 0.77 | Not built. From equal cuts it moves 16 replicas before and 16 after, and every step between has unequal cuts. |
| 4, 4, 4: each drops another third | 16 | 0.48 | 0.73 | Not built. Every node needs two lists, and a hedge two nodes. Without a cost per list it carries a fifth more after a failure, so it may return if that cost falls. |
| 8, 8, 0 over two sets: whole nodes switch | 6 | 0.62 | 1.23 | Not built. Half of the nodes are idle. |
| 6, 4, 2, with one list on the first | 8 to 16 | 0.43 | 1.00 | Not built. If either other node fails, the first scans everything for every query. |
| 6, 4, 2, with lists of 4 and 2 on the first (chosen) | 8 to 16; 14 at the lowest load | 0.42 | 0.77 | No replica moves, and the three depend on no other node. |

The whole node needs memory for a second copy of its lists to divide them, so it loads its two new shards last. The waves are 2, 30 and 64
replicas instead of 2, 46 and 48.

**The price** is that a failed node's load falls on its mirrors only. With 12 nodes, 6 replicas and 1.02x memory, the predicted capacity in
a rollout fell from 4.5 to 4.0 threads, so a peak of 34 to 37% is now refused there. Part of the 4.5 was the wrong model.

Each node takes the range of which it has most replicas, so a replacement moves nothing else. Balancing by bytes did not restore the cuts after a
repair or a join, so replicas now move to their preferred nodes, and bytes decide only where there are none.

### Where a node divides its lists

| Rule | Outcome |
|---|---|
| By each shard's set of holders | Not built. A repair gives each shard of a lost node another holder, so its mirrors would have six lists. |
| The controller names the lists in the table | Not built; the nodes can see the same. |
| Where another node holds a subset of this one's shards, and nothing else (chosen) | It also gives a repaired replica a list of its own. |

The first version used the other nodes' assignments, and so joined the lists while the mirrors were still loading. It now uses what they serve.

### Counts on real processes

24 one-thread servers on a shared machine with a load average of 60 to 170, 1.44M generated `trained` items, 300 QPS, 100 changes a second, one
run. Times mean nothing there. Both figures are per 48 searched shards, and the work is `lockstep_node_search_cost_total`.

| Phase, in windows of 5 s | Answered sub-queries | Work, in 1,000 rows |
|---|---|---|
| Steady, and while a refresh is staged | 8.0 | 149 to 154 |
| From the refresh's activation until the merge after its retirement | 8.0 | 170 to 178 |
| Staging in free memory, with a server killed and back empty | 8.0 | 149 to 154 |
| The trim, until the lists are divided | 8.4, 11.4 | 155, 177 |
| Two replicas of each version, before and after the activation | 8.9 to 9.8 | 166 to 173 |
| The restoration | 9.8 to 10.2 | 168 to 178 |

No answer was wrong, mixed or incomplete, and the peak memory was 1.39x. 16% of the queries were shed or timed out, in all phases, on that machine.

### On separate machines

One run on 24 slow AVX2 hosts at 45,000 QPS, before routers made the plans; their steady capacity was 63,000. The refresh was active after 22 s, and the new
space after 155 s, with a host down for 60 s. 12% of the queries were shed. The shares and times are means over the seven sets without that host.

| Phase | Answered QPS | Share of the queries: whole; 4 shards; 2 shards | Their time in the node, ms |
|---|---|---|---|
| Steady | 45,000 | 0.34 each | 6 to 8 |
| The refresh's replaced rows (17% more work), then its merge | 45,000, then 39,000 | 0.34 each | 11, then 14 |
| One host down, so that its two mirrors limit the rate | 43,000 | | |
| The trim, until the lists are divided | 27,000 | 0.68; 0.34; 0.35 | 23; 8; 11 |
| Two replicas | 31,000 to 37,000 | 0.56; 0.48; 0.50 | 30; 12; 7 |
| The restoration's loads | 24,000 | 0.70; 0.33; 0.34 | 15; 10; 5 |
| All nodes join their lists | 41,000 | 0.34 each | 9 to 15 |

The wrong guess was that routers would level the three roles by latency. They divided a node's score by its shards, so the whole node had to be three times
as slow as the smallest before it lost a query, and it saturated first. A sub-query took about 253, 220 and 144 µs in the three roles. By those, equal loads
would carry about 45,000 QPS, which is more than a dead host leaves. Merges also raised the time in a node, although search threads ran at nice 5 in that run and
so had less priority over them. `SCHED_IDLE` for merges was not tried: fetches under it waited three times as long as they ran, which would lengthen the trim.

With scores by work, `experiments/replica_layout` gives 24 nodes these capacities, relative to the steady one: 0.67 with a node down, 0.80 at two
replicas, and 0.34 to 0.39 with both. The last was below the gate's 0.45, because the node that every query needed took all its shards whenever the
cover began with one of its sole shards. Those shards now come last, which gives 0.46.

### The time at two replicas

The peak hour of commit `30eb82bf` had two replicas for 104 s, and shed queries for most of them. Its logs divide that time as follows.

| Seconds | What happened | Change |
|---|---|---|
| 143 to 182 | Seven sets of mirrors were trimmed, 10 s after the killed host had returned empty. Its own set could not be. | A wave that cannot complete the staging without a lagging node's replicas waits for them. |
| 182 to 209 | The eighth set was trimmed, in a further wave. | That wave is gone. |
| 209 to 224 | `--retain`. Two copies of each version fill the memory, and a rollback needs both of the old one. | None |
| 224 to 247 | The restoration: 3 s to unload, 6 s to load, and 14 s for two replays and up to four merges on each node. | Replicas that wait for one merge share one replay. |

A replay of 2 million changes took about 5 s, for one shard or for four, and began with the first warm replica. So a node's replicas became routable in two steps, and its
mirrors divided their lists for each: into 1 and 5, or 3 and 3, before they joined them. Those merges delayed the others on the one merging thread.

With both changes, 12 servers with 1.5M generated `trained` items and 333 changes a second needed one trimming wave after a server had returned empty. In the restoration, each
of the six that I looked at merged only its new replicas, and then all six. No change was refused. That machine was busy, and its times say nothing about 45M items.

One later peak hour on separate machines had one trimming wave too, of 48 s in place of 66 for two, and each restoring node replayed once. Its hosts were slower, and overloaded throughout: they answered 58,000 of 80,000 QPS.
There the restoration took 61 s in place of 23, so the time at two replicas rose to 125 s. Unloading took 12 s, for a reason that the metrics do not show, and fetches took 5 to 35 s. They run under `SCHED_IDLE` until they have
waited ten times their CPU time, which is the likely cause. A higher priority for them while a node sheds queries was not tried.

Fetching the trimming wave's segments into the disk cache beforehand was not built. It might save 5 of that wave's 27 s.

### The capacity gate against the measurements

The nodes reported 53.5 busy threads of 168 at 40,000 QPS, 91 at 80,000, and 115 at their saturation of 105,000.

| State | Predicted from the load at 80,000 QPS | Measured |
|---|---|---|
| Three replicas | 147,000 | 105,000 |
| Two replicas | About 116,000 | About 62,000 |
| Two replicas and a failed node, which the gate compares with the peak | 69,000 | Not measured |

The gate accepts 60,000 QPS and refuses 80,000, so it refuses no rate that the cluster carried. (These two results and the 69,000 leave out the fixed fifth of a search, which lowers them
by a few percent.) It is too optimistic, though: the model has neither stolen time, nor the tunnel's cores, nor slower hosts, and its margin for a failed node went to those. Counting stolen time was not built.

On slower hosts, with 81 busy threads at 55,000 QPS, it predicted 48,214 and refused the rollout. Those hosts already shed queries at that rate with three replicas, after the refresh.

### A trim of few shards

The lists of the remaining shards need 26% of their replicas' memory, so evicting fewer than a quarter of a full node's shards frees too little to replace the old lists. The node then dropped them first.

| Option | Outcome |
|---|---|
| Withdraw the replicas during the merge | Not built. Mirrors may do so at the same time, and it breaks `--min-replicas`. |
| Keep groups so small that one eviction always pays for a replacement | Not built. A node with little spare memory would have five lists per query for good, to avoid seconds of slow ones. |
| Unload staged replicas, and load them again from the disk cache | Chosen. A full rollout needs a third of the steady memory free, which is more than the lists take. |

A node whose memory is full of replicas in use has nothing to unload, as in a refresh with little spare memory. It still drops the lists, and now merges on all threads until it has them again.

### What still scans rows that a query does not name

- **A refresh,** from its activation until the merge after the retirement: a seventh of the rows on the changed nodes. Whole lists for both
  versions need 2,768 of 2,805 MiB at 45M items, which leaves the changes no room. Dividing the old list first would cost a second list for longer, and another merge.
- **A trim,** until the remaining shards are merged: 2 to 7 s at 45M items, by the 1.2 µs per row of the separate machines. Copying the codes out of the
  old list would shorten that; it was not built.

### 18 nodes

Two copies of two versions are 192 replicas, so 12 of 18 nodes hold 11 of the 11.2 shards that 1.4x allows, in any order. That leaves 67 MiB at 45M
items. The changes took 11 MB after 30 s on a node with 6 shards, and grew by about 0.2 MB a second, so with 11 shards they fill it within about two minutes.
24 nodes leave 130 MiB, and so 144 cores should be 24 hosts of 6. With 54 shards, 18 nodes would leave about 180 MiB.

### The fixed cost in the capacity gate

Nodes timed half of their shards to find the cost that does not shrink with them. That half was part of one merged list, so on separate machines
they reported 113 of 113 µs as fixed, and the gate expected three times the steady load after any failure in a rollout. The line through k = 300 and
k = 1 failed too: the second search scanned 90% of the rows, and the intercept was 0. It is now a fifth. Nodes with two lists had measured 21 to 22%
at 200M items. The messages count 20 µs instead of 40, which is the event loops' time per sub-query at saturation.

The correction for batching needed no change: at 35,000 QPS it gave about 155 µs per sub-query, and saturation had 158.
