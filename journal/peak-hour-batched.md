# The peak hour with the batched search

## The question for separate machines

The [batched search](ivf-search.md) gets cheaper as more queries share a scan, so its cost at the peak exists only at the peak: 27,000
sub-queries a second on each node, 80,000 on the partner of a dead one. One machine of 32 cores cannot offer that to 24 nodes of 8 cores.
A scaled-down run there (2.4M generated items, 12 servers of one thread, 3,000 QPS, 500 changes a second) passed every criterion of
correctness, memory and time. It missed those of latency and failures, on a machine with a load average above 100. That kernel has no
`netem`, so network namespaces could not have the measured delay either.

1. What do a query and each phase of the rollout cost on 24 servers of 8 cores, at 80,000 QPS on 45M generated items?
2. Which phase misses 30 ms, and whose delay is it?
3. After the first three runs: does the wave that evicts replicas still shed queries, and does the cheaper case T1a pass, on easy items and
   96 cores?

T1 allows 192 cores, and no smaller cluster gives a node both its share of the catalog and its rate.

## Runs

Each row is one run, on 24 servers of 8 virtual cores with 45M generated items and 10,000 changes a second, unless it says otherwise.
The last two ran at the same time on a second set of hosts. No host was replaced, and none of the runs passed.

| Run | Code | Offered; answered QPS | Median and worst window's p99, ms | Probe's median p99 | Server cores | Sub-queries per query |
|---|---|---|---|---|---|---|
| 1 | `31bd900d`: the new search and the circular scan, with the old frames | 80,000; about 27,000 | Not merged | | 100 | 10.3 |
| 2, 20 s | `9a4bc38b` and `3ad5d26e`: batched frames, one loop per four threads | 40,000; 39,774 | 205, 270 | 17 | 108 | 10.1 |
| 2, 20 s | The same | 80,000; 47,261 | 147, 222 | 16 | 117 | 9.8 |
| 3, `--force` | `b6f8d846`: a spinning mutex | 20,000; 19,437 | 43, 427 | 13 | 76 | 9 to 13 |
| 4 | `3e4014bb`: covers in one zone; loads wait for the merge | 20,000; all but 45 queries | 50, 276 | 24 | About 74 | 9 to 13 |
| 5, `easy`, 12 servers, no changes | `3e4014bb` | 80,000; 32,474 | 126, 308 | 10 | 73 | 4.2 |

Several changes lie between any two runs, so their gains are not separated. The hosts of run 4 were given back while the generator that
recomputes answers was still doing so. That run therefore has no recall, no check of sampled answers and no staleness.

## Findings

- **Run 1:** threads slept beside a full queue while one step was stalled, and 168 event loops each batched 4 queries per frame.
- **Run 3 shed 216,000 queries in the wave that evicts replicas.** Nearly all nodes dropped the merged lists of the active version to
  load the new one, and a query without lists costs 16 times as much. Loads now wait for the merge, and run 4 shed nothing in that wave.
- **A sub-query costs about 200 µs on these hosts,** and 207 to 447 µs of process time depending on the host. The scan and the refining are
  53% of the search threads' time. The rest is paid again on each of 8 to 12 nodes: the plan, the tables, the ranges, the rescoring of spare
  hits. Even without it, 80,000 QPS would need about 70 cores of search before bursts.
- **Zones cut the catalog differently.** A zone is as fast as its slowest host, a hedge needs two nodes, and a sub-query for a part of a
  merged list costs as much as the whole.
- **Unexplained:** a brief queue on a few nodes becomes a deferral of 100 ms in the routers, at least twice each in runs 3 and 4.
- **`easy` items regressed.** Training estimated 577,921 rows with 3,976 cells and 5,305 rows with 15,904, but chose the first, because every
  node ranks all cells for every query. Release 0.3.0 ranked them once, in the router, and took about 460 µs on this layout. Nobody measured
  `easy` at 45M before the old search was deleted; at 1.5M it looked acceptable.
- The wrong guess behind the design was that a plan takes 10 µs, so that repeating it on each node is free.

## Next steps

1. Rank many cells cheaply: two levels of cells, or one ranking in the router.
2. Halve the cost per node, first by predicting the k-th score once per query.
3. Equal cuts in all zones, so that each group of shards chooses among its three hosts.
