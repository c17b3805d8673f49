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

## The question for twelve servers

With one plan per query and many cells, does T1a pass: 45M `easy` items on 96 cores, through the rollouts and the failure? Its searches are cheap, so it
also shows the latency that remains without them.
