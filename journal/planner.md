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
