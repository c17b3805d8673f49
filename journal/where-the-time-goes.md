# Where the time goes in the peak hour

## The question for separate machines

On 24 servers of 8 virtual cores, how much of the cores' time is search, routing, the network and waiting, and which stage makes the slowest 1% of
the queries late? One machine of 32 cores has neither the rate nor the network, and no smaller cluster gives a node both its share of the catalog and its rate.

`run_scenario.py report` writes the measurements below to `breakdown.txt`. They come from `/proc/stat`, each thread's `schedstat`, the routers' stage
counters and `perf`. The hosts are AMD EPYC virtual machines with AVX-512 on shared physical machines; their traffic passes through a tunnel on their own cores.

## The limit

- **Cores.** At a recall of 0.96 the index scans 600,000 rows at 0.26 ns of table lookups each (156 µs), refines 23,000 at 2.4 ns for 88 bytes from the
  second-level cache and their sums (55 µs, an estimate), and rescores 400 vectors of four scattered cache lines at 10.6 ns (17 µs). One plan takes 17 µs, and
  the messages of a batched scatter 2 µs per node (16 µs). That is **260 µs per query, or 21 cores at 80,000 QPS.** A better index would lower it.
- **Latency.** A query needs two round trips of 2.5 ms and its search, so **about 5.5 ms** is typical at best. The slowest 1% cannot be
  much faster than the slowest 1% of one bare round trip, since the caller's own host stalls too.

## Before the changes: commit `df941c1b`

45M generated `trained` items, 48 x 3 replicas, 10,000 changes a second and stragglers, without rollouts. One run of 20 or 30 s each.

| Offered QPS | 25,000 | 35,000 | 80,000 |
|---|---|---|---|
| Answered QPS | 24,970 | 34,972 | 63,810 |
| Typical query; slowest 1% (p50; p99), ms | 17; 96 | 21; 87 | 65; 228 |
| The bare round trip's p99 in the median window, ms | 39 | 27 | 74 |
| Busy CPU time per query, µs; times the limit | 2,840; 11 | 2,420; 9 | 1,840; 7 |
| Cores searching | 42 | 56 | 87 |
| Cores in the event loops: parsing, merging, sending | 8 | 9 | 11 |
| Other busy cores: the tunnel, the kernel's network threads, the log, etcd | 21 | 20 | 19 |
| Cores waiting for the disk | 0.4 | 0.3 | 0.4 |
| Cores waiting for the hypervisor (stolen) | 26 | 26 | 24 |
| Idle cores | 93 | 79 | 49 |
| Threads that were runnable without a core: search; loops | 8; 3 | 14; 5 | 30; 12 |
| Mean ms in the router: wait, hedge delay, network, node's queue, search | 0.5, 2.5, 7.5, 0.5, 4.2 | 0.5, 3.4, 9.4, 1.0, 5.9 | 9.7, 4.4, 18, 14, 13 |
| The same of the slowest 1% | 5.8, 15, 22, 11, 11 | 1.3, 26, 21, 4.7, 10 | 29, 28, 39, 22, 14 |
| A sub-query's mean ms in its node: median host, 90%, last | 3.1, 4.2, 6.9 | 3.9, 5.3, 13 | 9.2, 22, 30 |

- **Why the last were last:** a slower machine. At 25,000 and 80,000 QPS, the last host was the one with the most stolen time (3.8 and 4.1 of its 8 cores),
  and it was another host in each run. All hosts had equal work, so idle cores elsewhere did not help.
- **The machines were mostly busy, so each needs less to do.** A query has 8.9 sub-queries of 158 µs: 85 scan and refine, 15 rescore, 13 plan, 13 select and queue ranges.
- **The tail needs the work moved and repeated:** replicas chosen by load for each group of shards, and earlier hedges.
- The bare round trip alone missed 30 ms on these hosts, also before any server ran (p99 of 45 to 88 ms at 80,000 a second).

## Between the changes

These ran on another set of hosts, which had only AVX2 and little stolen time, with versions built for a recall of 0.96.

| Code | Saturation, QPS | A sub-query, µs |
|---|---|---|
| `08f701df`: equal cuts, the new kernel | 63,000 | 235 |
| `ba26c765`: with the router's plans, which were never made | 57,000 | 236 |
| `bf82b27c` and the fix for that | 76,000 | 195 |

The router skipped the plan of any request with several vectors, and the load generator sends one for each space. Only the counter of plans showed it. A whole
timeline without plans at 45,000 QPS [shed 12%](replica-layout.md), because routers overloaded the hosts with whole groups.

## After the changes: commit `30eb82bf`

The whole peak hour at 80,000 QPS on hosts with AVX-512, at the default recall, with `--force`. One run. The median query took 37 ms and the slowest 1%
over 171, against a limit of 5.5 ms and a bare round trip's p99 of 28. At rest a query kept the cores busy for **1,400 µs, 5.4 times the limit.**

| Phase | Steady, 0 to 15 s | Refresh, to 35 s | First wave, 45 to 70 s | A dead host, to 130 s | Two replicas, to 205 s | New space active, to 245 s |
|---|---|---|---|---|---|---|
| Answered QPS | All | All | 98.7% | 98.8% | 60,000 | 64,000 |
| Sub-queries per query, with hedges | 8.8 | 8.8 | 8.6 | 8.6 | 11.5 | 13.3 |
| Cores searching | 76 | 79 | 88 | 80 | 71 | 73 |
| Cores in the event loops: planning, merging, sending | 15 | 15 | 15 | 15 | 16 | 17 |
| Other busy cores: the tunnel, staging, the log | 23 | 26 | 29 | 25 | 33 | 38 |
| Cores waiting for the disk | Under 0.5 in every phase | | | | | |
| Cores stolen; idle | 20; 57 | 17; 53 | 12; 46 | 12; 59 | 12; 57 | 12; 49 |
| Threads runnable without a core: search; loops | 17; 13 | 23; 14 | 28; 17 | 21; 14 | 27; 16 | 34; 20 |
| Mean ms in the router: wait and plan, hedge delay, network, node's queue, search | 1.6, 2.7, 8.7, 2.9, 7.7 | 2.2, 2.8, 9.5, 4.6, 8.9 | 4.7, 2.9, 9.5, 7.7, 11 | 3.0, 2.3, 8.1, 5.2, 9.4 | 8.7, 4.0, 14, 15, 16 | 10, 7.6, 15, 14, 16 |
| The same of the slowest 1% | 5.6, 17, 21, 9.3, 11 | 18, 20, 18, 14, 12 | 69, 17, 17, 15, 13 | 31, 17, 17, 14, 13 | 66, 21, 32, 24, 18 | 93, 25, 31, 19, 17 |
| A sub-query's mean ms in its node: median host, 90%, last | 6.1, 8.7, 12 | 7.3, 10, 12 | 10, 14, 15 | 6.8, 10, 12 | 8.5, 20, 35 | 12, 18, 20 |

| Seconds until the hosts had loaded their replicas, to the next 5 s | Half | 90% | The last | Active |
|---|---|---|---|---|
| The refresh, on 18 hosts | 20 | 25 | 25 | 24 |
| The new space | 120 | 130 | 155 | 164 |

**Why the last were last.** The last two hosts of the new space shared their shards with the killed one, and could evict nothing until it was back: a
fault. The slowest hosts for queries were mostly those with 2 to 3.7 stolen cores. With three replicas, routers now give such a host a fifth of the usual queries. With
two, it must serve about half of some shards' queries, and its queue makes every router shed.

Without rollouts, the cluster saturated at 105,000 QPS, against 64,000 before on other hosts of the same kind. That includes the default recall in place of 0.96.

### Twelve servers

The question was whether T1a passes with one plan per query and many cells. Its searches are cheap, so it also shows the latency that remains without them.

It did not (`5078241b`). A sub-query took 40 µs and all searches 14 cores, but the 24 event loops took 16. Planning among 31,808 cells blocked a loop for 5 ms at a time,
and the network stage, which includes the wait for a loop, was 16 ms. Servers now run a loop per three threads; T1a was not repeated with that.

This run also showed a mean search time of 37 ms that no node had. A thread took its end time before it waited for the scan's mutex, so a reply could carry a negative time,
which routers read as an hour and averaged into their hedge delay.

## Cores for each thread, and the memory fix

The questions for separate machines were these. Both depend on the hosts' scheduling and network at 80,000 QPS, which one machine does not have.

1. On twelve servers with `easy` items: does the run hold its recall gates now, and how much of its latency goes with other threads or event loops?
2. On 24 servers: are changes still refused at 1.4 times the memory, at which rate does the whole timeline fail no query, and what does the loss of a zone cost?

### Twelve servers again

This is `f977f71b` with [cores for each search thread](circular-scan.md#cores-of-their-own), default flags and AVX-512; no host was replaced. The whole timeline at 80,000 QPS
shed 53 of 24.0M queries, all within one second, instead of 1.2M. The median window's p99 was 99 ms and the worst 199, beside 43 and 87 for the bare round trip.
The three versions had mean recalls of 0.970 to 0.976, and first percentiles of 0.87 to 0.89. The refresh took 23 s, and the new space 193.

A mean query spent 19 ms in its router: 10.6 on the network or waiting for a loop, 3.5 in the planning of its batch, 2.3 searching, 1.0 in a node's queue and 1.1 in hedges.
The guess was that sub-queries wait behind the planning in their node's loops. It was wrong, or hidden by the hosts: the latency followed the stolen time, not the design.

| Loops of a server, two runs of 10 s each | Stolen cores | Network stage, ms | p50, ms | p99, ms | The bare round trip's p99, ms |
|---|---|---|---|---|---|
| 3 for both roles (kept) | 13.7, 9.9 | 9.9, 7.8 | 25, 24 | 74, 75 | 23, 40 |
| 4 for both roles | 18.9, 10.8 | 12.2, 7.0 | 32, 22 | 123, 60 | 51, 33 |
| 3 for the router, and 1 for other routers' sub-queries | 17.8, 14.3 | 10.1, 8.2 | 27, 24 | 84, 66 | 31, 27 |
| 2 and 2 | 15.4, 16.2 | 9.9, 9.0 | 28, 28 | 95, 94 | 32, 38 |

At 30,000 QPS, with 56 idle cores, the p99 was 42 ms beside 23.

### 24 servers at 55,000 QPS

This is `3aceda68` with cores for each search thread, default flags and AVX-512; no host was replaced. The capacity gate accepted both rollouts.
**None of 2.7M changes was refused,** and memory peaked at 1.36 times the steady amount. No answer was wrong, and two versions had mean recalls of 0.958 and 0.959.
But 4.6% of the queries were shed while 70 cores idled, and the new space took 219 s, so the run of 270 s ended before any query used it. The median window's p99 was 170 ms
and the worst 361, beside 54 and 186 for the bare round trip. The worst window's staleness p99 was 1,215 ms.

The idle cores cannot help, because every query needs one replica of each of the eight groups of shards. The hypervisor took 4.4 to 5.7 of one host's 8 cores
whenever it was sampled, and 3.5 to 4.5 of three others' at times. That host answered 1,000 to 6,000 sub-queries a second, where an even share is 18,000. While its group had two
replicas, the other one was saturated, and all routers shed alike. The first host was also the one that the scenario kills, and the activation waited for its shards.

**The loss of a zone** at 60,000 QPS and 10,000 changes a second killed 8 servers, a controller and an etcd member at once. No change failed, the worst window's staleness p99 was 368 ms,
and every answer was whole; none was recomputed. In the 50 s after it, 18% of the queries were shed, and the windows' p99 rose from 48 to 60 ms to 203 to 379.
Four of the remaining 16 hosts had 2.8 to 4.5 stolen cores.

### With the slowest hosts replaced

The method allows replacing a host before a run if its bare round trip has a p99 above 12 ms, which no run had used. The question: does the timeline then fail no query,
at 55,000 QPS with default flags and at 80,000?

**It did not help.** All 32 candidate servers had a p99 of 19 to 61 ms, and all 11 load generators 15 to 121. The 8 servers and 3 generators with the highest median or p99
were replaced. Under load, other hosts then had 2 to 4.5 stolen cores, and a sub-query took about a fifth longer than on the hosts above. These are three consecutive runs of `db08f24a`.

| Offered QPS | 55,000 | 80,000, with `--force` | 36,000 |
|---|---|---|---|
| The new space | Refused: a wave carries 48,214 QPS with a node down | Active after 153 s, complete after 230 | Active after 139 s, complete after 182 |
| Shed queries | 0.24%, in the 30 s after the refresh | 28%, from the first window on | 0.03%, in two windows |
| p50; the median window's p99; the worst, ms | 27; 88; 299 | 71; 227; 588 | 23; 63; 276 |
| The bare round trip's p99: median window; worst | 36; 84 | 46; 292 | 27; 65 |
| Refused changes; wrong answers | 0; 0 | 0; 0 | 0; 0 |
| In the first 15 s: cores searching; stolen; idle | 68; 20; 65 | 73; 44; 39 | 47; 20; 92 |
| Mean ms in the router then: wait and plan, hedge delay, network, node's queue, search | 1.2, 2.1, 7.7, 0.8, 5.6 | 12, 7.4, 33, 19, 13 | 1.0, 1.7, 5.6, 0.4, 4.2 |

At 36,000 QPS the queries' p99 followed the bare round trip's, at about 2.5 times it: a query has two round trips in sequence, and the second is the slowest of eight.
The two windows that shed had a bare p99 of 65 and 58 ms. The run at 80,000 QPS was far worse than that of `30eb82bf`. It shed from the first window, where nearly the same code
had carried that rate on the hosts above, so the hosts are the likely cause; the two commits were not alternated.
Overloaded nodes also needed 61 s to restore the third replicas, against 23 s then. Fetches at idle priority may have starved, which was not isolated.

## What stands in the way

1. **The hosts.** A bare round trip has a p99 of 17 to 54 ms in the median window. At a quarter of the rate, with 113 idle cores, the queries' p99 was still 31 ms.
2. **The slowest group of replicas limits the cluster.** Placement gives each host equal shares, whatever its speed, and 1.4 times the memory leaves little room to do otherwise.
3. **The scan is bound by [memory and arithmetic](ivf-scan-roofline.md)** at about 110 µs per sub-query, and a rollout at 1.4 times the memory leaves 60% of the steady capacity.
   It needs fewer rows, or a larger batch without a longer wait, such as from sending similar queries to one replica.
