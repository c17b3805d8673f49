# Peak hour on separate machines

## Problem

Serve 45M items at 80,000 QPS on at most 96 cores, with p99 within 30 ms in every window, through a
refresh, a rollout and a node failure. The outcome is a miss on latency; see
[the results](../docs/benchmarks/peak-hour.md). Each row below is one run of 7 to 400 s on noisy hosts,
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

The sections above describe release 0.1.0. `docs/benchmarks/peak-hour.md` has the nine whole runs on 48 cores or fewer; none passed.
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
recall. `scripts/benchmarks/plot_runs.py` draws [their windows](../docs/images/peak-hour-windows.png).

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
