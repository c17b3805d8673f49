# Peak hour on separate machines

## Problem

Serve 45M items at 80,000 QPS on at most 96 cores, with p99 within 30 ms in every window, through a
refresh, a rollout and a node failure. Whole-catalog servers [pass](#three-of-three);
three replicas do not. Each row below is one run of 7 to 400 s on noisy hosts,
and most of the whole-timeline figures are from one load generator.

## Steps

| Layout (hosts x cores) and change | p50 / p99 in ms | Finding |
|---|---|---|
| 12 x 6 nodes, 3 x 8 routers, steady | 98 / 436 | Nodes used 14 of 72 cores. The routers' tunnels were saturated. |
| A router on each node host | 25 / 72 | 168,000 frames per second, of 2.6 sub-queries each. The round trip to a host rose from 3 to between 5 and 25 ms. At 20,000 QPS: 7 / 26. |
| 9 x 4 nodes, 14 x 4 routers, `--batch-interval 2ms` with a shared replica choice | 11 / 27 | Packets, not bytes or searches, were the cost. Layout and batching changed together. |
| The same while staging | 15 / 45 | |
| The same at two replicas with a node down | 30 / 120 | 5.3 sub-queries per query; nodes 83% busy. Nodes shed at a fixed 10 ms of queueing, which failed queries; they now shed relative to the timeout. |
| CUBIC in place of the hosts' BBR, while staging | 13 / 33 | Not a controlled comparison. |
| 9 x 6 nodes, 14 x 3 routers, default hedge delay, 2.5 ms interval | 15 / 50 | The default delay is at least twice the mean, and the mean is mostly a fixed round trip. |
| 6 x 8 nodes, 12 x 4 routers, hedging at p92 | 12 / 33 | 18 / 46 with a node down. Chosen. |
| The same, hedging at p80 with a budget of 30% | 15 / 33 | More hedges cost what they gain. |
| The same, tied requests | 24 / 65 | Twice the traffic. |
| The same, hedging at p90, 1.5 ms interval | 12 / 29 | Became `--hedge-quantile 0.9`. |
| 9 x 8 nodes, 12 x 8 routers (168 cores) | 11 / 32 | Cores are not the limit. |

`--hedge-quantile` is not the default: it was measured only on this network, with a budget of 20%.

## Stalls after unloading

Windows of 200 to 600 ms began 2 s after each table that drained replicas. The first guess was the
routers loading the next quantizer. The delay of 2 s is that of Linux's free page reporting, and a
script that freed 1.5 GB of huge pages on an idle host reproduced it: `munmap` took 10 ms, and the host's
network then stalled for 55 to 146 ms every 2 s. All nodes free at the same moment, so the stalls
coincide and hedges cannot avoid them. `--unload-jitter` gives each node a random delay.

With 4 s of jitter, the worst windows after the three unloads fell from 203, 320 and 605 ms to 43, 93 and
219 ms. That is one run each, on partly different hosts. The last unload frees 8 GiB per node, and its
stalls outlast the jitter. The same run shed 3,864 queries in its first window, where routers reported
queueing of up to 906 ms within 0.1 s of the first query.

The flag was replaced by [the reuse of memory](replica-memory.md), and the shedding was
[a defect of admission control](admission-control.md).

## After those fixes

6 x 7 nodes and 18 x 3 routers, which lowers the packets per router host. The first whole run had no failed
query, a worst window of 67 ms and a p99.9 of 84 ms, against 219 and 178 ms before; the layout, the staging
rate (96 MiB/s) and the memory changed together. It used the spread layout, and is not among the
runs of the next section. The other rows are single runs of 15 to 20 s of steady load. The same settings gave a p99 of
34 to 51 ms at different times, so only large differences count.

| Change | p50 / p99 in ms | Finding |
|---|---|---|
| One router thread, 1.5 ms, hedging at p90 | 11 / 34 to 51 | Chosen |
| Two router threads | 11 / 40 | 79% more frames for no gain |
| 1 ms, with default hedging; with hedging at p90 | 11 / 71; 12 / 51 | The default delay was 11.7 ms, against 7.9 |
| 2.5 ms | 15 / 54 | |
| Hedging at p80 | 14 / 40 | |
| Two or three client threads per generator | 13 / 55; 13 / 40 | The guess that the generators' one thread was saturated was wrong |
| No client hedging | 12 / 33 | Within the noise |
| Generators on the 16 quietest of 36 hosts | 12 / 51 | The noise moves between hosts within minutes |
| An idle-priority spinning process on every core, so that no virtual CPU has to be woken | 28 / 101; 26 / 110 | Much worse: the hypervisor then took 0.4 cores from every host. The physical hosts are short of CPU time, so busy polling cannot help. |
| `--mirrored-layout`, whole runs | | 2.9 to 3.0 sub-queries per query over the run, against 3.4. After the activation, a quiet generator had a p99 of about 28 ms, against 40 to 50. Chosen for two nodes per zone. |

Two ideas were dropped before they were built:

- **Smaller replies.** With 4,400 round trips a second, cutting the replies from 13 to 8 kB lowered the
  tunnel's CPU use from 42% to 40% of a core. Halving the packets at equal bytes lowered it to 32%.
- **Hedging a sub-query as soon as the others of its frame are answered.** It would save about 3 ms per
  straggler, but a node answers a frame as a whole, so only the injected delay would ever trigger it.

The next step is a run on hosts with dedicated cores. After that: keep whole groups of shards on the same
nodes through a rollout, so that a query needs three of six nodes, not four or five, and let a returning node
load only the replicas that the rollout will keep.

## Two sets of hosts

| Commit and hosts | Load | Median window's p99, ms | Worst window, ms | p99.9, ms | Refresh, s | New space, s |
|---|---|---|---|---|---|---|
| `c0ccadf` and `d1f1d09`, the 16 quietest of 36 generator hosts | 480 s | 50, 36, 40 | 95, 53, 101 | 112, 78, 94 | 42, 33, 41 | 319, 314, 339 |
| `84353da`, other hosts, none selected | 480 s | 41 | 153 | 106 | 66 | 494 |
| The same; the reported runs | 720 s | 44, 40, 46 | 235, 327, 168 | 93, 104, 122 | 131, 66, 150 | 493, 402, 642 |

No run had a failed or wrong answer. The single run activated after its load had ended, so the load was extended.
The last two runs started with the initial version in five nodes' disk caches, which shortens only the setup.

We suspected `--staging-cpu-share` and `SCHED_IDLE`, which the first set lacks. But the initial version, which
loads without queries and so without either, took 6 and 11 minutes, and `curl` was as slow as the nodes. Their own
cost is not isolated, because the commits were not run on the same hosts. Next steps for the transfers:

- Six streams instead of two raised `curl` on the three slow hosts from a median of 19 to 36 MB/s. On another
  host, while the nodes were loading, they gained nothing. A node fetches two segments at a time.
- Replicas of one wave all come from the store, because only a routable replica is asked as a peer.

## Wrong guesses

- The design gave most cores to the nodes. A query costs as much in the router, half of it in planning,
  and the network costs nearly as much as both.
- The design had 12 nodes. Six halve the fan-out, and with it the packets and the stragglers per query.
- A sweep showed p99 near 21 ms and seemed to settle the target. It ran on fresh nodes without the
  delayed replies.
- Sampling the status on a load generator's host seemed harmless. That generator had a worse p99 than
  the others in both clusters, so the scenario has a separate `operator` host.
- Repair was expected to run at the staging rate. The returning node loaded 50 MB/s at a setting of
  128 MiB/s, and its reload is more than half of the rollout's time.

## 48 cores with default flags

The sections above describe release 0.1.0. `measurements-0.2.0.md` has the nine whole runs on 48 cores or fewer; none passed.
They cost about 330 core-hours with the rehearsals, so no layout was repeated.

- Grouping the client's calls into fewer packets lowered the steady p99 of a rehearsal from 47 to 32 ms.
- 36 cores (6 nodes of 4, and 12 one-core routers beside the callers) shed queries with index format 1. The run was aborted.
- The first version of the list layout took 1,300 us per query on `two-tower`, and the measured one 320 us. In its profile the
  scan is 31%, and ranking the cells on every node 23%. The router now ranks them once.
- At 40,000 QPS, six servers were overloaded only from 235 to 330 s, around the activation of the new space. Run A has its
  lowest goodput in the same period. The cause is not isolated; replicas are fewest and the fan-out widest then.
- A server with the whole catalog needs no second hop and answered the most queries per core. Its bare round trips were the
  slowest, and it stages twice the bytes, so it missed the limit of the rollout.

Next steps: restore the cost per query of format 1 on well-clustered data, then repeat layout A; reduce the 100 us outside the index.

The nine runs, on commit `da11116`. The probe is the median window's p99 of a bare round trip. No answer was wrong, and all were at
recall. `scripts/benchmarks/plot_runs.py` draws [their windows](images/peak-hour-windows.png).

| Run | Layout | Cores | Answered QPS | Shed | First, median, worst window's p99 | Windows above 30 ms, of 72 | p99.9 | Probe | Refresh, s | New space, s |
|---|---|---|---|---|---|---|---|---|---|---|
| | Target | 48 | 80,000 | 0 | 30 | 0 | 100 | | 60 | 300 |
| A | [6 servers](../deploy/scenarios/peak-hour.toml) | 48 | 61,141 | 24% | 242, 167, 314 | 72 | 423 | 13 | 51 | 221 |
| B | [6 nodes, routers beside the callers](../deploy/scenarios/routers-beside-callers.toml) | 46 | 38,467 | 52% | 108, 105, 116 | 72 | 131 | 12 | 61 | 245 |
| C | As B, float32 | 46 | 42,511 | 47% | 107, 108, 117 | 72 | 133 | 13 | 92 | 302 |
| D | [4 servers with the whole catalog](../deploy/scenarios/whole-catalog-servers.toml) | 32 | 74,320 | 7% | 161, 209, 311 | 72 | 411 | 18 | 73 | 384 |
| E | As A, offered 40,000 QPS | 48 | 39,297 | 1.8% | 42, 54, 337 | 62 | 357 | 11 | 65 | 205 |
| F | As B, offered 25,000 QPS, half of them filtered to 10% of the items | 46 | 7,901 | 68% | 120, 156, 866 | 72 | 636 | 11 | 50 | 256 |
| G | As A, index format 1 | 48 | 79,989 | 732 queries | 25, 37, 166 | 55 | 118 | 11 | 35 | 230 |
| H | As B, index format 1 | 46 | 79,980 | 4,061 queries | 32, 43, 222 | 62 | 211 | 13 | 40 | 244 |
| I | As D, index format 1 | 32 | 80,011 | 210 queries | 88, 62, 201 | 66 | 201 | 15 | 55 | 304 |

## After the change to coarse and fine codes

Layout A on commit `997c389` answered 71,840 QPS instead of 61,141, still short of format 1's 79,989. The builder estimated 87 us
for a search of the whole catalog; `capacity` measured 250 us as four sub-queries with 8 threads at once. Memory latency under load
and the planning that each of 2.6 nodes repeats are the likely difference, but they were not separated. Nothing outside the index
was made cheaper: no function there has more than 2% of the profile, except the scheduler's.

A first attempt was stopped within seconds of its start, because the steady runs before it showed a host with a probe p99 of 28 ms and
3 stolen cores. That host was replaced; the other five began the next attempt with the initial version on their disks.

Next steps: plan once per query, in the router, where a node has no filter; and serve a host's whole catalog, which answered the most
queries per core before.

## Rolling out by copies

Twelve servers of 8 cores that each hold the whole catalog, 80,000 QPS, default flags. Run 1 had 6 threads, and the others 7. Groups A,
B and C are three sets of hosts that shared one store; in runs 5 to 16 they ran at the same time. Before run 6, one host of B and two
of C were replaced, for a probe p99 of 30, 13 and 13 ms. No run had a failed or wrong answer. Runs 2 to 4 recomputed no answers.
[The chart](images/cutover-windows.png) has every window beside the probe, which also times the killed host while it is down.

| Run | Hosts | Code | First, median, worst window's p99, ms | Windows above 30 | Probe's p99: median, and in the worst window | Refresh, new space, s | CPU µs |
|---|---|---|---|---|---|---|---|
| 1 | A | 762c8b9: replaced copies, forwarding, new gates and pacer | 16, 18, 46 | 5 | 13, 16 | 46, 212 | 350 |
| 2 | A | 1af6171: three waits removed, admission by cost | 12, 14, 75 | 1 | 11, 10 | 66, 188 | 351 |
| 3 | A | Earlier spilling; [paced recycling](replica-memory.md#marking-the-pages) | 11, 18, **24** | 0 | 12, 16 | 39, 233 | 346 |
| 4 | B, 9 servers | 387dd75: one `ivf` engine | 30, 30, 83 | 36 | 19, 26 | 50, 181 | 371 |
| 5 | A | c44e34e | 12, 14, 40 | 4 | 10, 11 | 39, 212 | 380 |
| 6 | B | The same | 13, 13, 34 | 1 | 8, 8 | 38, 150 | 389 |
| 7 | C | The same | 15, 14, **25** | 0 | 10, 11 | 36, 177 | 365 |
| 8 | A | A [larger smallest budget](client-isolation.md#admission-by-cost) | 18, 18, 31 | 1 | 11, 18 | 37, 174 | 378 |
| 9 | B | The same | 11, 11, **27** | 0 | 8, 8 | 59, 190 | 373 |
| 10 | C | The same | 12, 12, **26** | 0 | 9, 11 | 43, 207 | 363 |
| 11 | A | 60711b8: Reno | 12, 14, 96 | 1 | 9, 44 | 35, 187 | 372 |
| 12 | B | 7c458f2: gradual withdrawal | 11, 13, 240 | 1 | 9, 116 | 39, 184 | 384 |
| 13 | C | The same | 14, 15, 39 | 1 | 10, 21 | 41, 182 | 377 |
| 14 | A | 108db0f | 15, 14, **21** | 0 | 9, 12 | 36, 169 | 365 |
| 15 | B | The same | 17, 18, 45 | 3 | 12, 28 | 40, 177 | 386 |
| 16 | C | The same | 15, 18, 35 | 1 | 12, 26 | 43, 189 | 376 |

None of these commits passed three runs of three. [A second chart](images/peak-hour-run-15.png) has the timeline of run 15. In run 14, a
query spent these milliseconds in the servers:

| | `wait` | `plan` | `retry` | `network` | `node_queue` | `search` |
|---|---|---|---|---|---|---|
| Mean | 0.13 | 0.40 | 0.04 | 0.15 | 0.06 | 0.80 |
| Slowest 1% | 0.64 | 0.61 | 2.20 | 2.29 | 0.35 | 3.72 |

- **Misses with a quiet probe** (runs 1, 2, 5 and 6) were the system's. They came while six hosts served, or at the step into that
  state. From run 11 on, every miss has a probe p99 of 20 ms or more. In run 12, one load generator had a median of 187 ms for a second
  while the seven others had a p99 of 22 to 25.
- **The step.** One table took six copies out of service, and the other hosts' load doubled at once. One generator's worst second at that
  moment had a p99 of 36 to 45 ms in runs 8 to 10. With the hosts leaving over 6 s, it had 23 and 24 ms in runs 12 and 13.
- **Wrong guess: that BBR's pacing delays bursts.** With Reno, the median window's p99 was 1.5 to 1.6 times the probe's, against 1.4 to
  1.7 before. It was reverted after run 16, so the published runs have it and the code does not.
- **The single engine costs more here,** 365 to 380 µs against 346 to 351 on the same hosts. The stage `plan` is longer, and a node now
  derives its codes. The two were not separated.
- **The margin is too small.** While six hosts serve, they have about 4 of 7 threads busy, and 6 in a burst. The thirds on the other hosts
  add little, because a third of easy data costs half to all as much as the whole.

With three replicas and a steady load, for 20 s each:

| Code and items | Layout | Shed | p99, ms | CPU µs | Sub-queries per query |
|---|---|---|---|---|---|
| 0.2.0, 4.8M | 12 servers | 47% | 164 | 1,420 | 4.9 |
| 0.2.0, 4.8M | 9 servers | 41% | 140 | 980 | 3.5 |
| 0.2.0, 4.8M | 9 nodes, routers beside the callers | 29% | 96 | 930 | 3.4 |
| An early state of the single engine, 45M | 9 servers | 3% | 203 | 560 | 3.9 |
| The same | 9 nodes, routers beside the callers | 0 | 124 | 575 | 3.9 |

A node's sub-query costs 115 µs there. At two replicas with a host down, its partner is in every query, which allows 88 µs on 7 threads
even without bursts. The zones also cut the catalog differently, so a query that mixes them needs four nodes in place of three.

Next steps: a second level above the 27,000 cells, for the router's ranking; equal cuts in all zones; a fixed cost per sub-query that is
measured on whole merged groups; and clients that weigh servers by latency, so that one slow host of six matters less.

## Three of three

Commit `9baade8` adds the [faster ranking and scan](ivf-planning.md#the-cost-of-ranking-27000-cells), which took a server from 288 to
221 µs on one machine, and clients that choose servers by latency. The load generators had 4 cores in place of 3. The three changes were
not run apart on separate machines. All runs used the same hosts, none replaced, and versions built by `cf41392`. Each had 30.4M answers,
none failed or wrong, and 23 to 24 busy server cores.

| Run | First, median, worst window's p99, ms | Probe's p99 in the median window | p99.9 | Refresh, new space, complete, s | Lowest recall: mean, first percentile, shard |
|---|---|---|---|---|---|
| 1 | 22.9, 11.2, 23.2 | 11.2 | 22.7 | 40, 173, 312 | 0.966, 0.860, 0.932 |
| 2 | 7.0, 8.1, 14.9 | 7.5 | 14.6 | 32, 172, 278 | 0.961, 0.863, 0.933 |
| 3 | 7.3, 10.8, 17.3 | 9.0 | 18.4 | 35, 174, 285 | 0.964, 0.883, 0.944 |

A rehearsal on `cf41392`, which recomputed no answers, had a worst window of 12.1 ms. The result files of these runs were lost before they
were plotted, so only these summaries remain. Fewer than 96 cores were not tried on this commit.

Three replicas in shards of cells, one whole run each:

| Layout and code | Failed | Median, worst window's p99, ms | Note |
|---|---|---|---|
| Before the router completed the ranking | 45% | | 1,500 µs per query |
| 12 servers | 0 | 40, 63 | `--force`, and an upsert in place of the refresh; 390 µs and 2.4 sub-queries per query |
| 9 nodes, routers beside the callers, 104 cores | 0 | 27, 71 | `--force`, no answers recomputed, and a build beside it |
| The same on 96 cores, `9baade8`, default flags | 205 | 31, 47 | Probe 12.6 ms, p99.9 61 ms; refresh 28 s, new space 126 s |

In the last run, one router's host shed all 205 queries in one second. The nodes had 2 of 8 cores busy, while the routers shared their
hosts' packet processing with the generators, and a query waited 1.1 ms and was planned for 1.6 ms. The check of the first version read a
worst shard of 0 at a mean of 0.98. A shard of cells can have very few sampled hits, but that was not verified as the cause. Next steps:
move cores from the nodes to the routers, and make the prediction of hits cheaper.
