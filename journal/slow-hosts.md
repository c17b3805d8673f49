# Placing work on hosts of unequal speed

## Problem

Every query needs one host of each set of three mirrors, so the slowest set limits the cluster. On 24 servers with three replicas, no rollout and no fault,
three slow hosts shed 29% of all queries, while each of the other 21 had 2 to 4 idle cores and 0.4 times its index memory unused. A set with a dead host is
such a set too.

## The rivals, in a model

`experiments/replica_layout/slow_hosts.py` divides the queries by a linear program, so its figures are what an ideal router could reach. A whole sub-query costs 1:
0.15 for the sub-query, 0.15 for each merged list, and 0.117 per shard. A normal host has a speed of 0.85 to 1, and a slow one 0.3 to 0.6. The table has the mean
capacity over 200 random clusters, relative to 24 hosts of speed 1. In the last column, other hosts have become the slow ones since the placement.

| Design | Equal | 4 slow | 2 slow in a set | 4 slow, 1 dead | 4 slow, moved |
|---|---|---|---|---|---|
| Three replicas, fixed sets | 0.89 | 0.66 | 0.58 | 0.55 | 0.67 |
| Hosts exchanged within zones | 0.92 | 0.77 | 0.78 | 0.65 | 0.67 |
| **A further copy in spare memory (chosen)** | 0.91 | **0.80** | **0.81** | **0.75** | 0.69 |
| Two replicas, roles by zone (kept) | 0.70 | 0.50 | 0.41 | 0.38 | 0.51 |
| The fastest host keeps six old shards, the slowest two | 0.70 | 0.50 | 0.41 | 0.38 | 0.51 |
| The slowest keeps four of each version | 0.70 | 0.49 | 0.41 | 0.35 | 0.51 |
| Each host keeps four | 0.61 | 0.46 | 0.40 | 0.37 | 0.46 |
| Hosts exchanged before the rollout | 0.72 | 0.59 | 0.60 | 0.47 | 0.51 |

- **Wrong guess: that a rollout's roles should follow speed.** It gains nothing, for two reasons. Each host holds eight shards, so the one with two old shards has
  six new ones. And a role is only permission: a router can give the host with six shards as little work as it likes. That those hosts searched on 4.3 cores and their
  mirrors on 1.3 was the routers' choice. This was not built.
- **An exchange** is the only design that helps at two replicas, and it was not built either. With two free slots it takes three rounds of moves, in each of which both hosts
  merge their lists again and the cuts cross, starting from a saturated set. A rollout that began meanwhile would have no equal cuts. It gains nothing once the stolen time has
  moved, and less than a copy after a failure. Forming new sets only for a new version would move nothing, but leaves the old version's phase, and so the rollout's worst rate, as it is.

## The design

- **A whole copy or none.** A search for four shards of a merged list costs as much as one for six, so a mirror is relieved only if a query skips it. The copy takes the fewest
  nodes that have the memory: three at 1.4 times the steady memory, and six once changes have taken some of it.
- **The planner does not see the copy.** Making it the lowest `Priority` would have touched the solver, the dry run, the release of surplus replicas and the zone rule. Instead,
  the copy yields in the table that assigns its memory to anything else. Plans and refusals are therefore the same with and without it.
- **It drains within a second,** also during a freeze. A regular replica waits up to 315 s for a long call; here that would have delayed a repair. A late sub-query fails over.
- **A write that fits without the copy waits for it,** instead of being refused. Its cost on the copy's shards counts only until they are gone.
- **Utilization decides, not speed.** It also covers a dead mirror and hot shards. But the copy lowers the utilization that caused it, so it also stays while the mirrors' measured
  speed is too low for an equal share of the load. Otherwise it would be removed and loaded again every 90 s.
- The first version added no copy while any wave ran. That left a refresh, and the staging in free memory, without relief, although both leave memory free.
- Routers avoid a host that stalls, so its utilization is low: 0.39 on one with 2.7 stolen cores. Such hosts now receive a copy last.

## On real processes

`scripts/benchmarks/measure_slow_hosts.py` runs 12 one-thread nodes in four sets, each with a quota of 0.35 cores, and two hosts of one set with 0.105. It used 1.5M generated `trained`
items in 24 shards, searches slowed tenfold, and 600 QPS. The machine was shared, with load averages of 40 to 140. These are the failed queries from the 20th second on, in three alternating runs.

| Code | Failed, % |
|---|---|
| `752d0813` | 33, 28, 31 |
| With the routers' new choice, and no memory for a copy | 33, 18, 38 |
| With the copy | 0, 0.1, 0 |
| With the copy and the routers' earlier choice (one run) | 10 |

The other nodes then used 0.29 cores in place of 0.17. The earlier choice took the copy for crossing cuts, and often sent a mirror the four shards that one node of the copy had left.

**When another set becomes the slow one every 30 s,** one run of 120 s each:

| Rule | Failed, % | Windows of 5 s without a failure, of 24 |
|---|---|---|
| No copy | 35 | 0 |
| Saturated at 0.8; a copy stays for 90 s | 27 | 4 |
| Unneeded copies yield their nodes to a saturated set | 17 | 8 |
| Saturated at 0.7 (chosen) | 7 | 16 |

The guess after the second row was that old copies held all nodes. That happens in the model, but the third row's run removed no copy, so its gain is probably noise. The main cause was the threshold: mirrors that shed a fifth of
the queries reported utilizations of 0.75 to 0.87, because searches count at their cost in full batches. What still fails are the 5 to 15 s until a copy serves.

A write of 110,000 vectors beside a copy had it drained, and succeeded. In a run with a copy, 50 changes a second and the start of a rollout, all 225 recomputed answers were right.

## On 24 servers

One run at 50,000 QPS, with the threshold of 0.8, added two copies of 2 + 2 + 2 shards, kept them, and refused none of 1.2M changes. Its memory peaked at 1.35 times the steady amount. It had no control, so the gain there is not measured.
At an earlier saturation the eight sets had utilizations of 0.61 to 0.98, with a mean of 0.80, so no placement could have gained more than about a fifth.

## What remains

- At 1.4 times the memory there is none for a copy while both versions have two replicas, which is a rollout's worst phase.
- Nodes report one load for all aliases that get queries. A copy for an alias with few queries can therefore take the nodes that a busy alias needs.
- Mirrors that also load a rollout's replicas under a tight quota got no copy in one run, at the threshold of 0.8. Their utilization probably omitted that work.
