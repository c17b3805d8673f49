# What the capacity gate measures

## Problem

The gate gave each search thread a whole core. It predicted 147,000 QPS for three replicas that carried 105,000, and 116,000 for two that carried 62,000. It predicted
74,558 with a node down for a wave that carried 59,000 with none down. A tester of the main job found that. There were five causes.

| Cause | Size in the peak hour | Now |
|---|---|---|
| Stolen time, the kernel's network work and the log | 43 of 192 cores | Each node subtracts them, and applies its affinity mask and CPU quota. |
| Hosts differ | 115 to 390 µs per sub-query | Each node reports its CPU time per scanned row, and the model has a speed for each node. |
| The fixed cost of a search came from undisturbed sample queries, and counted once per node | Two replicas at 0.79 of three, against 0.59 to 0.67 | It scales with the measured cost, and counts once per merged list: about 0.74. |
| The peak included the backlog of a stall | 88,096 for 80,000 | A router subtracts what the second before lacked. The bursts repeat every second, so 80,000 is the right figure. |
| The peak and its CPU time were recorded in steps of a tenth | Up to 10% each | Steps of 3%. |

## Options for a node's capacity

| Option | Outcome |
|---|---|
| A constant factor | Not built. It was 0.5 to 0.7 on virtual machines, and is 1 on dedicated cores. |
| Threads times their share of running in running or runnable time | Not built. At a low load that share is the latency of a wake-up, so a starved test machine would refuse every rollout. |
| The process's time plus the idle time | Not built, for the same reason: other processes leave no idle time, but do share. |
| Cores less stolen time, with the overhead proportional to the load; medians over 14 s | The first version. Near saturation it predicted 72,000 to 76,000 for 65,600. At 20,000 QPS it predicted 35,000 to 55,000, and a wave's capacity with a node down from 4,700 to 15,400, so it **refused a rollout at a third of the saturation rate**. |
| The same with a constant overhead, medians over five minutes, and loops at their cost at saturation (chosen) | See below. |

The wrong guess was that the kernel's work grows with the load. It was 0.8 to 1.1 cores per host at 19,000 and at 67,000 QPS, because frames grow instead. The loops took 475 µs per query
at 19,000 QPS and 260 at 60,000, so they now count with the square root of the utilization. That exponent is fitted. An earlier run had 320, 257 and 172 µs at 25,000, 35,000 and 64,000 QPS.

Two virtual cores of one real core have no term. They raise the CPU time per query, which is measured, and that time fell with the load in every run.

### A slow host and a failure

One host had a quarter of the others' speed for a whole run. If the mirror beside it fails at two replicas, it answers every query for four shards: about 10,000 QPS, in a cluster that
carried 45,000 at two replicas. Most runs on 24 virtual machines had such a host, so the gate would refuse nearly any load there.

P13 plans for one fault, and already takes a missing node for that fault. A host below 0.8 of its nominal speed now is one too. The capacity with one node down is the lesser of two figures:
all nodes at their measured speeds, and the worst failure with such hosts at 0.8. Fewer threads, fewer cores and a lower quota are nominal, and count in both.
**The price:** if a mirror of a far slower host does fail, the cluster carries less than predicted.

## Predictions against measurements

`scripts/benchmarks/check_capacity_gate.py` ran three servers with 1M generated items and a search slowed fourfold. They had quotas of 0.42, 0.7 and 0.7 cores, which the script
enforces with signals. The machine was shared, with a load average of about 50. One run, predicted from 700 QPS.

| State | Predicted | Most answered | Ratio |
|---|---|---|---|
| Three replicas | 1,610 | 1,487 | 1.08 |
| One node down | 948 | 804 | 1.18 |
| Two replicas | 1,206 | 1,235 | 0.98 |
| Two replicas, one node down | 457 | 385 | 1.19 |

**With a node down, that misses the aim of a tenth.** The cause was not isolated. The overloaded servers also spend their quota on the dead one's clients and on shed queries. A run
with the client's hedging, at a load average of 100, had ratios of 1.07 to 1.35.

Without the slowdown, an earlier version predicted 3,163 QPS from 1,500, and 5,450 were answered: on servers of half a core, the loop's time per query fell from 148 to 28 µs.
So small servers carry more than predicted.

At full size, the counters of an overloaded run, put through the model by hand, gave 60,000 QPS for 67,000 at rest, and 43,000 for 42,000 at two replicas.
The chosen version has no such comparison at a low load yet.

The unit tests' model of the peak hour has its 20 stolen cores, 2 of them on one host, but equal CPUs and no cost per merged list. For the wave that carried 59,000 QPS with all nodes, it
predicts 49,244 with one node down, which the gate uses, and **107,754 with all nodes, 83% too many**. So it does not show an accuracy of a tenth, and
`CapacityTest.PredictionWithAllNodesIsWithinATenthOfTheMeasuredCapacityOfAWave` is an expected failure. How much of that is the model's error, and how much the missing inputs, is unknown.

After a refusal, the named memory admitted the rollout, and the held rollout answered all 13,303 queries at the peak with a node down. So did the named factor of cores, with 7,552.
Three runs with the client's hedging, on a busier machine, did worse: one was refused again, after a higher peak and with a factor that was not rounded up to a core, and two shed a quarter
or more with the named memory.

## No order of waves carries the peak hour

At 1.4 times the memory, a node holds 8 of its set's 12 shards, and each version needs two replicas at the activation. The figures are calculated, relative to the steady capacity.

| Division of the old version | All nodes | The worst node down |
|---|---|---|
| 6, 4, 2 (kept) | 0.7 to 0.8 | 0.43 |
| 4, 4, 4 | 0.69 | 0.46 |
| A ring of lists of two shards over all sets | 0.62 | About 0.6, with 24 sub-queries a query, and replicas that move before and after |
| Three old replicas until two new ones are warm | Needs 1.67 times the memory | 0.43 after the activation |

So 80,000 QPS need a steady capacity of about 190,000, or twice the memory and 120,000. `CapacityTest.PeakHourNeedsNoForce` remains an expected failure, and a rollout
at 60% of the capacity is rightly refused at 1.4 times the memory.

## The refusal's remedy

It named a sum of cores. More nodes raise the fan-out, and more cores on some nodes leave the others as the limit, so it now names cores for each node, and the slow nodes. The memory
that it named left nothing for changes, and was rounded down at times; it now includes them and 5%.

A forced rollout also dropped the whole reserve for writes, because no reserve carried the peak. It now keeps the largest that costs no capacity.

## The controller's waits at two replicas

| Wait | Outcome |
|---|---|
| After the retirement, until every node had unloaded: 3 and 12 s in two earlier runs | Removed. The table that retires a version assigns the last replicas, and each node waits only for its own memory. The gain was not timed. |
| The trim's withdrawal, node by node over 6 s | Kept. Routers need the load to rise in steps. |
| `--retain`, and 10 s without a query | Kept. They are the promise of a rollback. |

## Tests

`CapacityEstimatorTest`, `MeasuredCapacityTest`, `CapacityTest.PredictionIsAtMostTheMeasuredCapacityOfAWave`, `ReportBuilderTest.OnlyTheBacklogOfAStallIsCatchUp` and
`PlannerTest.TableThatRetiresAVersionAssignsTheLastReplicas`.

## What remains

- A dead router's last report counts until its lease ends, while others already answer its clients. By reading, that raises the peak by its share.
- The prediction omits auxiliary replicas, which yield to a rollout, and the loads and merges of a wave.
