# The planner

## Problem

Twelve nodes at 1.4x steady memory have 16 slots each, and two old plus two new replicas of 48 shards
need exactly 192. There is no slack, the replicas of a shard must be in different zones, sizes may
differ 9x, and a node may fail and return empty at any step. A greedy choice can leave its last free
slot in the wrong zone.

## Options

| Option | Outcome |
|---|---|
| Compute a plan once and store it | Not built. Every failure invalidates it, so a replanner is needed anyway, and the dry run would be a second algorithm. |
| One greedy step per report | Not built. The result would depend on the order of reports, so an accepted rollout could get stuck. |
| Solve the whole target from the current state, start one wave, and solve again when it is warm | Chosen. It keeps no state, and without failures the dry run is the real run. |

The solver places the largest segment first. If no node has free memory, it evicts a lower claim; if
that fails, it searches for a chain of displacements: first among its own choices, which is free, and
then among resident replicas, which costs a copy. Small problems get up to 24 attempts with other
tie-breaks. A partial wave is used only if the solver can still finish from its result.

Safety does not rest on the solver. `StartWave` checks the limit and the floor again for each change.

The lowest accepted limit on 12 nodes, over 20 random versions each (`packing_limit`); 4/3 is the bound
for equal shards:

| Skew | 1 | 3 | 9 | 30 |
|---|---|---|---|---|
| Median | 1.34 | 1.32 | 1.33 | 1.33 |
| Worst | 1.34 | 1.33 | 1.34 | 1.34 |

The search, the attempts and the size-aware eviction were written together; their gains were not
measured separately.

## Measured changes

Times are single runs at load averages of 40 to 50.

| Change | Before | After |
|---|---|---|
| Cache the planner's fixed point. Proving a shortfall takes about 100 ms, and every report repeated it. | Unit tests: 13.0 s | 6.8 s |
| Rank nodes with a heap and test the zone once per segment | Dry run, 1,000 nodes at 1.01x: 962 ms | 530 ms |
| Round a node's load relative to the emptiest node, not to zero | Worst accepted limit at skew 30: 1.39 | 1.34 |

The last change followed a first rollout that reported 143 of 144 replicas warm after its activation,
which suggested an immediate rebalancing move: rounding errors add up, so that nodes with 11 and 12
segments could tie.

## A livelock that looked like a shortfall

Simulation seeds 1575 and 3241 ended with a refusal for memory, in one case of 14 replicas while every old
shard still had three. The first guess, that the solver chose moves that could not start, was wrong:
discarding such targets changed nothing. A trace of the dry run showed that it never settled and stopped
at its limit of 200 steps.

To reach the floor, the solver evicted a third replica of the *next* version, and then, filling spare
memory with extras, gave that replica another node. `StartWave` saw a move that fits in free memory,
and started it as a whole wave. The next wave was solved anew and moved it back.

A segment that loses a replica in a target now gets no extra in that target. Of 3,600 random rollouts
(12 nodes, 9x skew, limits of 1.4x to 1.65x), one was refused before the change and none after it.

## Planning in capacity

With 12 whole-catalog servers at 1.4x, the planner gave each 19 of the 48 new shards and activated. A query then needed three
hosts and cost 908 us instead of 336, and 2.6M queries were shed.

The activation moves all queries at once, so both versions must carry the peak at that moment. Nine one-thread servers on
one 32-core machine, 2M `easy` items, 1.4x, 7,636 QPS (40% of the threads), with the index of release 0.2.0. One run each; the
first two are `scripts/benchmarks/cutover_cases.py plain` with the choice fixed in the source, and the third used float16:

| Order | Predicted QPS, one node down | Worst window's p99, ms | Failed | Active after, s |
|---|---|---|---|---|
| Beside: five ninths of each version on every node | 9,457 | 161 | 547 | 28 |
| Replace, without slices | 7,003 | 32 | 0 | 18 |
| Replace, with a third of the other version (chosen) | 9,401 | 17 | 0 | |
| The same, and a node with the whole old version killed | 9,401 | 37 | 0 | 35 |

With the index that derives its codes, and with earlier spilling to the slices, five runs of the third row's case at about
6,000 QPS all missed 30 ms: 158, 65, 46, 440 and 37 ms, the fourth with 7,495 failed queries. The misses came from the main wave on,
while four or five hosts were whole. The cause is not isolated. At 2M items a node's lists are one group, so a slice of it costs
about as much as the whole; and nodes now derive codes beside their queries. With the larger smallest scan budget and paced recycling,
five runs on a machine without AVX-512 VNNI had 32, 67, 26, 51 and 27 ms and no failure; the three misses had the most stolen CPU time.
Those precede the gradual withdrawal. [Choosing servers by latency](server.md#choosing-servers-by-latency) has the later runs.

The model rates the first and the third as equal, so it is optimistic about wide queries: it predicts saturation, and knows no
queueing. In it, with a further node costing the share `a` of a query, the mixed order carries 1 + 1/(1 + 2a) and halves carry
2/(1 + a), which is never more. With two or more nodes per copy, groups need 1.5 times the nodes and not twice, and usually win.

The cost of a query comes from the threads' CPU time at the peak, because the probes omit the protocol. Process CPU time was not
used: it includes loading and merging, which would refuse the next rollout for a day.

- Wrong guess: that replacing whole copies is the best order without spare memory. In the model, halves carry more while `a` is small.
- Wrong guess: that the solver's results could be compared. Unaligned leftovers looked like capacity, and the choice changed
  between waves without end. The orders are now compared by their groups alone.
- Restoring shard by shard gave some shards eleven replicas and others six, and no new copy. It now goes node by node. Its first
  version repeated until nothing was added, and hung the leader when two segments evicted each other.
- No layout of two replicas survives a failure cheaply: the other holder of a lost shard is in every query.

## Cutovers on a second machine

Nine servers at 40% load had missed 30 ms in two runs of five. On 32 Xeon cores with AVX-512 VNNI, five runs with the
[new merge rules](staging.md#merging-on-a-full-node) failed no query:

| QPS | 6,919 | 7,242 | 7,682 | 7,335 | 7,970 |
|---|---|---|---|---|---|
| Worst window's p99, ms | 7 | 10 | 4 | 5 | **37** |
| Cores taken by the host | 1.0 | 2.1 | 0.2 | 0.1 | 2.1 |

A compilation and an index build ran beside the fifth. Its two late windows were the first 10 s of staging.

The merge rules do not explain the gain over the other machine: in one run each with 1 s windows, the worst was 4.9 ms before them and
5.2 ms after. The earlier misses thus did not recur, and their cause is not isolated. Through the main wave, the four servers with the whole old
version use 60 to 90% of a core, so that is the phase with the least slack.

Twelve whole-catalog servers at 12,000 QPS (53%), which had failed up to 111 queries on the other machine, one run each: a kill in the first
wave, at the activation and in the restoration gave 10, 11, 6 ms; no failure. Old clients and a rollback gave 9, 10 ms; no failure.
A kill in the main wave gave 14 ms in its worst second, and no failure. These were not run with the old merge rules here.

## A margin for the peak

`CheckPeakIsCarried` accepts a wave at 100% of its predicted capacity, and a run at 94% had failed 1,034 queries. The guess was that P13
needs a margin. But that layout had a spike at 60% too, from [dropped lists](staging.md#merging-on-a-full-node).

To test the prediction by itself, we loaded a cluster at about the highest rate that it accepts, held a forced rollout before its
activation, killed a server, and offered shares of the lowest predicted capacity, with bursts of 1.5x. The table has the p99 in ms of one
5 s run per cell. An unpinned one-thread server can use a second core for its search pool.

| Layout | Predicted QPS | Servers | 70% | 80% | 90% | 100% |
|---|---|---|---|---|---|---|
| 9 whole-catalog servers, 2M `easy` items | 11,072 | Unpinned | | | 7 | 9 |
| | | One core each | 6 | 61* | 171*, 813 failures | 31 |
| 12 servers, two per copy, 500,000 items | 11,536 | Unpinned | | | 12 | 9 |
| | | One core each | 37 | 37 | 64 | 97 |

In the cells marked *, a compilation ran on the machine, and the host took 21 and 24 s of CPU time, against at most 3.4 s in the others.
No other cell failed a query.

There is no margin. The predicted rate is carried, so a margin would refuse rollouts that P13 must accept, and even 30% would not have kept
the second layout within 30 ms on one core per server. The prediction bounds throughput, not latency, and uses the old version's cost.

## Decisions about failures

- If the next version cannot reach its floor, the planner trims nothing more. Trimming further would
  lower capacity while a node is down, and gain nothing.
- A failed node's replicas stay assigned. If it returns with its disk, the surplus is removed from the
  fullest nodes, which restores the old layout without a fetch.
- A lost zone still counts as a zone. Otherwise the others would take 1.5x the replicas during an outage.
- Wrong guess: that a rollout which does not fit without a missing node should always be refused. Just
  after a partition heals, every node is missing. It now waits for nodes within their grace period.
- Wrong guess: that the floor is a count. With two zones, a partial wave left both replicas of a shard in
  one zone. See [the simulation](simulation.md).
