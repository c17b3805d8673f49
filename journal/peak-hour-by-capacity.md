# The peak hour after the bug fixes, and with work placed by capacity

## The questions for separate machines

1. The fixes since `f977f71b` changed the log, the memory accounting, the routers' positions and the search's check. What do they cost in the peak hour,
   and where does the time go now?
2. What do the changes for speed gain there, on the same hosts, and what does the capacity gate predict against what each phase carries?
3. With 45M items and 10,000 changes a second for 20 minutes, do a rollout, a leader's loss, a rolling restart and a write of 1 GiB lose no write,
   fail no query and keep answers fresh?

One machine has neither the rate nor the network, and no cluster under 24 servers gives a node both its share of the catalog and its rate.

## The hosts

All runs used the same 24 servers of 8 virtual EPYC cores with AVX-512, and 45M generated items. No host was replaced. The hypervisor took 17 to 39 of the 192 cores,
and up to 5.5 of one host's 8; which hosts it slowed changed from minute to minute. One sub-query took 115 µs on the best host and 390 on the worst. A bare round trip
had a p99 of 36 to 106 ms. **No rate can pass 30 ms on these hosts,** and their changes between runs are larger than the effect of the code.

## The peak hour at 80,000 QPS, with `--force`

In the order of the runs. No answer was wrong, no change failed, and every version met the recall gates.

| Commit | Shed | p50; p99 of the median window, ms | The bare round trip's p99 | Stolen cores | Refresh; new space, s | Below three replicas, s |
|---|---|---|---|---|---|---|
| `752d0813`, before | 33% | 68; 218 | 42 | 17 | 37; 193 | 130 |
| `da2c7885` | 20% | 86; 276 | 56 | 22 | 46; 151 | 58 |
| `5668f1ed` | 35% | 93; 283 | 51 | 23 | 44; 180 | Over 98: [a wrong reserve](bug-reserve-moves-replicas.md) |
| `752d0813`, before | 52% | 81; 233 | 56 | 31 | 36; 180 | 141 |
| `41258b4c` | 31% | 85; 265 | 64 | 31 | 56; never: [a starved leader](bug-starved-leader-reads-the-log-again.md) | |
| `4d2ab918`, after | 46% | 87; 272 | 59 | 30 | 60; 171 | 101 |

- At similar stolen time, the new code shed 46% where the old shed 52%. That is one pair, and within the spread of either, so **no gain in throughput is established.**
- The time below three replicas is shorter in both runs that completed. That is [the prefetch](rollout-prefetch.md).
- **Two things are worse in every new run:** the p99 of the answered queries, by about 50 ms, and the refresh, by 8 to 24 s. The likely causes are the longer queue that routers tolerate
  and auxiliary replicas that load beside the refresh. Neither was isolated.

### Where the time goes: `4d2ab918`

[The limit](where-the-time-goes.md#the-limit) is 260 µs of CPU time and 5.5 ms per query. In the first 15 s the servers' threads took 1,630 µs, and 1,520 in the first run of `752d0813`.

| Phase, s | Refresh, 15-75 | First waves, to 115 | A dead host, to 175 | Its return and the trim, to 245 | New space active, to 295 |
|---|---|---|---|---|---|
| Answered QPS | 61,900 | 61,000 | 41,200 | 36,400 | 15,700 |
| Median window, ms: p50; p99; the bare p99 | 82; 260; 59 | 82; 257; 51 | 93; 266; 55 | 96; 300; 59 | 123; 363; 71 |
| Cores searching; in the event loops | 88; 17 | 94; 16 | 65; 14 | 65; 14 | 31; 10 |
| Other busy cores: the tunnel, the kernel, merges, the log | 18 | 24 | 22 | 27 | 26 |
| Cores stolen; idle | 32; 35 | 24; 33 | 31; 60 | 29; 55 | 32; 92 |
| Cores waiting for the disk | Under 0.6 in every phase | | | | |
| Threads runnable without a core: search; loops | 29; 24 | 31; 26 | 20; 16 | 22; 17 | 10; 8 |
| Sub-queries; frames per query | 9.0; 0.8 | 8.8; 0.8 | 9.0; 1.0 | 11.9; 1.4 | 11.4; 1.8 |
| Mean ms in the router: wait and plan, hedge delay, network, node's queue, search | 5, 11, 28, 18, 13 | 5, 15, 20, 21, 14 | 6, 14, 25, 24, 17 | 6, 16, 28, 22, 16 | 10, 9, 44, 32, 20 |
| A sub-query's ms in its node: median host, 90%, last | 13, 24, 44 | 16, 22, 81 | 11, 39, 49 | 10, 22, 68 | 4, 12, 78 |

| Seconds from the command until the replicas were warm | Half | 90% | The last |
|---|---|---|---|
| The refresh | 27 | 59 | 60 |
| The new space | 129 | 148 | 171 |

**Why the last were last: slower machines.** After the activation, the median host answered in 4 ms and the slowest in 78, beside 92 idle cores. Two replicas of two versions fill the
memory, so no auxiliary replica can help in that phase.

## At lower rates, with default flags

| Commit | Offered QPS | Outcome |
|---|---|---|
| `5573d43b`, at rest for 35 s | 60,000 | 5% shed. It saturated at 65,600, and the gate predicted 72,000 to 76,000 |
| `da2c7885`, at rest for 120 s | 50,000 | 0.13% shed, while thread priorities [alternated](stalled-threads.md) |
| `41258b4c` | 25,000 | The new space was **refused:** a wave carries 25,888 QPS with a node down and 33,428 with all, for a peak of 27,149. The old and new code carried 16,000 to 47,000 there. 0.03% timed out in one stall |
| `5aec2dca` | 20,000 | The new space was accepted. A zone was killed at two replicas for 20 s: **up to 62% were shed** for 25 s, 4.9% of the run. The survivors answered 8,000 QPS |

At 20,000 to 25,000 QPS, the gate's figure for all nodes was 30,000 to 52,000, where the cluster saturates at 50,000 to 75,000. It is too low at a low load, and was 9 to 25% too high near saturation.

## Twenty minutes of the stream

Commit `5573d43b` at 20,000 QPS. The gate of that commit wrongly refused the new space, so it was forced after 400 s, and overlapped the rolling restart. No answer of 23.8M was
mixed or wrong; 220 were recomputed at their log position. There was no separate check of each acknowledged write.

| Event | Queries | Writes |
|---|---|---|
| The leader is killed | None failed | None failed |
| A rolling restart of 24 servers, 11 to 35 s each, during staging, with a killed host | 185,000 failed, in three restarts at two replicas | |
| Two replicas of both versions, for 5 minutes | | **3.4M of 12M were refused,** from 110 MiB of changes per node on. The worst window's staleness p99 was 1.4 s |
| A write of 0.95 GiB | None failed | **[Refused](bug-large-write-beside-a-stream.md).** After that fix it was stored, but [answers became over 30 s stale](bug-every-node-reads-a-large-write.md) |

So the answer to the third question is no.

## CPU time per query

Three alternating runs on a separate, noisy machine of 32 EPYC cores with AVX2, in CPU µs. **No gain is measurable,** and the medians are 5 to 8% higher.

| | `752d0813` | `b5d878b2` |
|---|---|---|
| Three one-thread servers, 1.5M really trained items, at 5,600 to 11,300 QPS within 30 ms (`compare_peers.py`) | 334, 551, 398 | 431, 404, 458 |
| Faiss 1.7.4 in the same runs, the better of two layouts | 784, 1,046, 859 | 833, 842, 893 |
| Ratio; the target is 0.5 | 0.43, 0.53, 0.46 | 0.52, 0.48, 0.51 |
| One saturated server of 4 threads, 5.6M generated items, above a p99 of 30 ms (`measure_capacity.py`) | 353, 487, 378 | 450, 398, 339 |

## What stands in the way

1. **The hosts,** as above. On one quiet machine [the timeline passes](../docs/benchmarks.md#on-one-machine), at 40 QPS per core.
2. **Two replicas with a node down carry 0.43 of the steady capacity** ([the gate](capacity-gate.md)). Default flags therefore need about 190,000 QPS at rest to accept 80,000, and these hosts give
   50,000 to 75,000. Roles by speed gain nothing in [the model](slow-hosts.md), and the memory is full.
3. **The scan.** Codes and refining are half of a search on these hosts, and [bound by memory](ivf-sub-query-overhead.md). Its parameters are within 2% of their best, and
   [skipping unnamed shards](ivf-partial-sub-queries.md) cost recall. Scheduling is [1 to 2%](circular-scan.md) of a server's time.
4. **Memory for changes.** Two replicas of two versions take 1.33 of the 1.4. The rest holds about ten minutes of the stream, at 137 bytes per change.
