# Measurements of release 0.2.0

The full tables behind [the benchmarks](../docs/benchmarks.md), as measured on release 0.2.0, with its comparisons against
0.1.0. They are the baseline of later entries. `two-tower` is the data set that is now called `easy`.

## Peak hour

45 million `two-tower` items of dimension 128 in 48 shards with 3 replicas, at 80,000 top-300 queries per
second, on six servers of 8 cores with default flags. Each host's index memory is limited to
1.4 times its steady size, and 1% of node replies are delayed by 100 ms. During 360 s of load, 6 shards are refreshed and a version in
a new space is rolled out. One server is killed during staging and returns after 60 s with an empty disk.

**48 cores miss the target of a 30 ms p99 in every 5 s window, and shed 10% of the load.** No answer was mixed, incomplete or wrong.

![QPS, latency, index memory and rollout phase over time](images/peak-hour-0.2.0.png)

### Results

One run, with vectors stored as float16. Latencies are those of the answered queries.

| | Target | Measured |
|---|---|---|
| Answered QPS | 80,000 | **71,840**; the rest was shed, and none timed out |
| First, median and worst window's p99 | 30 ms | **158, 137 and 203 ms**; all 72 windows are above the target |
| p99.9 | 100 ms | **314 ms** |
| Refresh active after | 60 s | 50 s |
| New space active after | 300 s | 245 s |
| Recall in 1,920 answers, lowest of the three versions: mean, first percentile, worst shard | 0.95, 0.80, 0.85 | 0.974, 0.863, 0.956 |
| Peak index memory | 1.4 x steady | 1.39 x |
| The control: the median window's p99 of a bare round trip | | 15 ms |

The same servers under a steady load for 10 s, with the delayed replies and bursts of 1.5 times the rate:

| Offered QPS | Shed | p50 ms | p99 ms | Bare round trip's p99 | Busy cores: servers, whole hosts |
|---|---|---|---|---|---|
| 40,000 | 0 | 11 | 31 | 10 to 12 | 16.5, 23.0 |
| 80,000, two runs | 0.1 to 0.3% | 24 to 26 | 158 to 160 | 12 to 14 | 28.2, 35.5 |

The index of release 0.1.0 does better on this data: it carried the load on the same layout. That run, and those of other layouts,
are in the journal. `lockstep capacity` asks for twice the cores.

### What limits it

| Cause | Evidence |
|---|---|
| CPU time | A query costs 350 µs in the servers and 90 µs in the hosts' network, so a burst of 120,000 QPS needs more than the 48 cores. In the steady runs, the slowest 1% wait 120 to 150 ms for admission. |
| A flat profile | About two thirds are the index: scanning cell and row codes 13%, choosing lists and scoring their centroids 16%, refining 7% and rescoring about 10%. The kernel takes 14%, and protobuf, HTTP/2 and the allocator 8%. |
| Fewer replicas | The most is shed while the host is down, and around the activation, when each version has two replicas. |
| The network | One bare round trip has a p99 of 10 to 15 ms, and a query makes two, or three if it meets a straggler. The probe's rise above 100 ms comes from the host of the killed process. |

### Twice the nodes

Measured with release 0.1.0 only: the same catalog and 12 routers, without delayed replies or bursts. Each node process is confined to one
core, so that the nodes saturate first. Goodput is that of three 10 s runs above the capacity.

| Nodes | Shards per node | Offered QPS | Goodput, median (range) |
|---|---|---|---|
| 6 | 24 | 60,000 | 43,900 (43,500 to 47,100) |
| 12 | 12 | 100,000 | 90,400 (89,400 to 92,300) |

The ratio is 2.06, against a target of 1.8; the worst pair gives 1.9. The hypervisor took less time from
the six added hosts, which flatters it. The 12 one-core nodes answered all of 80,000 QPS with a p99 of
160 ms, and 60,000 QPS with 34 ms.

### Setup

Virtual machines on shared AMD EPYC processors with AVX-512 and 4 GiB per core, connected by a user-space tunnel, with default
kernel settings. One server's host was replaced before the run, because its bare round trip had a p99 of 28 ms. The five MinIO hosts
and the eight load generators are not counted. Every request carries its vector in both spaces.

Load testing gives the commands. The runs precede the stricter search of unusual queries and the last
changes to hedging and shedding; the journal names their commit.

## Wide clusters

**On 144 separate machines, neither layout meets its target. Hashed shards have a p99 near 45 ms at 10,000 QPS. Shards of cells carry
40,000 QPS, and shed 9% of 80,000. On 45 million `trained` items, 48 cores answer at most 3,900 QPS, and no rate held 30 ms.**

The machines, the commit and the method are those of the peak hour: 45 million items stored as float16, 48 shards with
3 replicas, k = 300, Zipf queries, and 1% of node replies delayed by 100 ms. Each figure is from one run.

### 24 and 144 nodes

`two-tower` items on nodes of 2 cores and one thread, behind 8 and 24 routers of 3 cores and one thread
(scenario), for 10 s. Busy cores are those of the whole hosts, with their
network tunnels. Six servers answer 1,700 to 2,250 QPS per busy core.

**These runs have no result from the clients, whose files were lost, so they give no p99 and their answers count as unchecked.** The
latencies are the routers' own: the mean, and the mean of about the slowest 1%. A client adds a round trip of about 3 ms, with a p99 of 10 to 15.

| Nodes | Shards | Offered QPS | Shed | Mean ms | Slowest 1%, ms | Sub-queries per query | QPS per busy core |
|---|---|---|---|---|---|---|---|
| 24 | Hashed | 10,000 | **61%** | 42 | 96 | 10.2 | 215 |
| 24 | Cells | 10,000 | 0 | 6.1 | 30 | 4.0 | 370 |
| 24 | Cells | 20,000 | 0 | 8.1 | 22 | 4.0 | 570 |
| 144 | Hashed, no hedging | 10,000 | 0 | 49 | Above 90 | 48 | 77 |
| 144 | Hashed, only routers hedge | 10,000 | 0 | 14 | 38 | 50 | 80 |
| 144 | Hashed | 10,000 | 0 | 16 | 66 | 50 | 80 |
| 144 | Cells | 10,000 | 0 | 5.4 | 17 | 8.2 | 126 |
| 144 | Cells | 40,000 | 0 | 12 | 34 | 8.0 | 300 |
| 144 | Cells | 80,000 | **9%** | 29 | 164 | 8.0 | 380 |

- **Hashed shards on 144 nodes miss the target** of at most 1% above 30 ms. Six seconds of one client's progress log remain: their p99
  is 44 to 50 ms, and 123 ms in one. Hedging removes the 100 ms delays for 4% more sub-queries. But 38% of the queries need a hedge, and
  so three round trips, and a router's host spends three times as much CPU on its packets as in the router.
- **Shards of cells miss a p99 of 30 ms at 80,000 QPS.** A sub-query costs its node 140 µs, against 84 µs for a hashed shard. The
  controller added 35 extra replicas, so that many nodes held two. The busiest node still had 1.6 times the mean CPU time, and
  its one thread was saturated.
- **Hashed shards on 24 nodes** were limited by three nodes, one in each zone, whose sub-queries cost five times as much as those of the
  others. The cause is not known.

### Faults

With shards of cells, 12 of 144 nodes of one zone are killed and return empty after 10 s, and 6 of another zone are paused for 8 s, in 30 s of load.

| Hosts | Offered QPS | Shed | Other errors | Answers |
|---|---|---|---|---|
| One per node | 20,000 | 1.0% | None in the routers | Unchecked, as above |
| Four of 8 cores, nearly saturated | 5,000 | 2.4% | None | None of 145,967 was mixed, incomplete or wrong; 226 recomputed ones have a recall of 0.988 |

### Trained embeddings at full size

**This ran on 48 cores, not on the 192 of its scenario:** the six servers of the peak hour, with
`--set 'catalog.distribution="trained"'` and hashed shards. Shards of cells were not run at this size.

| Offered QPS, for 10 s | Answered QPS | p50 ms | p99 ms | Busy cores of the servers |
|---|---|---|---|---|
| 1,400 | 1,400 | 11 | 65 | 15 |
| 2,000 | 2,000 | 15 | 137 | 23 |
| 4,000 to 12,000 | 3,400 to 3,900 | 77 to 183 | 276 to 649 | 33 to 35 |

The peak hour's timeline at 1,000 QPS failed no query, and no answer was wrong. The first, median and worst window's p99 were 54, 56
and 156 ms, against 11 ms for a bare round trip, and no window held 30 ms. The refresh was active after 37 s and the new space after 270 s. Recall in 240 answers
was at least 0.964, with a first percentile of 0.893. The run at 1,400 QPS and the start of this one had a hedge delay of about 60 ms, left over from the
overload before them; later commits forget it sooner.

![The timeline on trained embeddings at 1,000 QPS](images/peak-hour-trained.png)

A query scans 2.4% of the rows and costs 9 ms of CPU time, on two threads. **By extrapolation, 80,000 QPS keep 730 cores busy,** and
saturate 1,000. No size that holds 30 ms is known: a search alone takes 5 ms, and its hedge waits for twice that and the network.

The roofline is memory bandwidth. The scanned codes are at most 34 MB. At 7 to 19 GB/s per core, that is 140 to 390 cores for
80,000 QPS, unless queries share their reads. On one core of another machine, the search library takes 700 µs for a
sixth of the catalog and its top 80, which is 4.5 ns per scanned row: 42% of that scans coarse codes, 22% refines 8,200 rows, and the rest plans, selects and rescores.

## Lockstep beside Faiss

CPU microseconds per top-300 query, at recall. The target is half of Faiss's time. **Lockstep meets it on `als` and misses
it on every other data set, where it takes 0.67 to 1.09 times as long as Faiss.** On `two-tower` it also costs
1.2 to 1.5 times as much as release 0.1.0.

```sh
scripts/benchmarks/compare_peers.py --directory work DATASET --sides lockstep baseline faiss --baseline-binary OLD
```

- **Lockstep** is the whole service with default flags: 48 shards x 3 replicas on three servers of one thread, with the
  controllers and etcd. Release 0.1.0 has three nodes and a router of one thread each. The script finds the highest rate
  with a p99 within 30 ms, and repeats a run that misses it at 70% of the rate.
- **Faiss** 1.16.1, built with AVX-512, runs unsharded in process, on one thread, in batches of 4,000. Its `nprobe` and
  `k_factor` are tuned on the queries that measure its recall. A packaged Faiss may lack AVX-512.
- The sides run in turn, three times, on an otherwise idle virtual machine with 32 cores of an AMD EPYC. Its host is shared, and
  Faiss's time varied by up to 1.6x between runs, so the tables also give the ratio to its fastest run.

### `ivf`

Median and range, with Zipf popularity. Lockstep's mean recall is 0.953 to 0.963 with a first percentile of at least 0.84, and that
of Faiss 0.951 to 0.970 with at least 0.80.

| Data | Lockstep | At QPS | Release 0.1.0 | Faiss | Lockstep / Faiss | To its fastest run | Faiss layout |
|---|---|---|---|---|---|---|---|
| `als`, 1.5M | 159 (158 to 163) | 26,900 | 19,390 (17,022 to 24,132) | 1,876 (1,424 to 1,904) | **0.08** | 0.11 | `IVF512,PQ128x4fsr,Refine(SQfp16)` |
| `als`, 4.8M | 130 (126 to 135) | 32,000 | | 1,659 (1,488 to 2,348) | **0.08** | 0.09 | `IVF1024,PQ128x4fsr,Refine(SQfp16)` |
| `trained`, 1.5M | 566 (542 to 580) | 5,700 | 1,271 (1,269 to 1,275) | 753 (511 to 835) | 0.75 | 1.11 | `IVF512,PQ128x4fsr,Refine(SQ8)` |
| `trained`, 4.8M | 1,282 (1,158 to 1,335) | 1,600 | | 1,177 (1,169 to 1,243) | 1.09 | 1.10 | `IVF512,PQ128x4fsr,Refine(SQ8)` |
| `trained`, 300,000 of dimension 512 | 952 (941 to 957) | 2,800 | | 1,426 (1,210 to 1,503) | 0.67 | 0.79 | `IVF256,PQ512x4fsr,Refine(SQ8)` |
| `item2vec`, 1.5M | 710 (698 to 760) | 4,000 | 1,176 (1,144 to 1,193) | 826 (776 to 855) | 0.86 | 0.91 | `IVF1024,PQ128x4fsr,Refine(SQ8)` |
| `sift`, 1.5M | 445 (377 to 478) | 6,700 | 573 (495 to 654) | 536 (470 to 587) | 0.83 | 0.95 | `IVF4096,PQ128x4fs,Refine(SQ8)` |
| `two-tower`, 1.5M | 520 (501 to 553) | 6,700 | 353 (350 to 383) | 575 (451 to 672) | 0.90 | 1.15 | `PCA48,IVF8192,PQ48x4fsr,Refine(SQ8)` |
| `two-tower`, 4.8M | 309 (309 to 331) | 13,500 | 258 (256 to 276) | 392 (280 to 464) | 0.79 | 1.10 | `PCA48,IVF16384,PQ48x4fsr,Refine(SQ8)` |

The rate is that of the last run. On `als`, release 0.1.0 falls back to `exact` and holds only 34 QPS.

With uniform draws (`--zipf-exponent 0`):

| Data | Lockstep | Faiss | Lockstep / Faiss | To its fastest run |
|---|---|---|---|---|
| `als`, 1.5M | 152 (151 to 158) | 1,583 (1,553 to 2,102) | **0.10** | 0.10 |
| `trained`, 1.5M | 501 (495 to 503) | 745 (636 to 884) | 0.67 | 0.79 |
| `sift`, 1.5M | 423 (407 to 438) | 552 (487 to 664) | 0.77 | 0.87 |

The scan is bound by memory: each query reads its own lists, while Faiss shares every read among 4,000. On `trained`, the
service costs about twice as much as the search library alone. Idle etcd members and controllers take 0.2 to 0.3 cores, which weighs most at a low rate.

### `exact`

4.8M `two-tower` items in 48 shards x 3 replicas. The target is a third of the time of `IndexFlatIP` in batches of 1,024, at
a rate with a p99 within 30 ms. **The target is missed, and release 0.1.0 misses it too.** A pass over the codes reads 614 MB
whatever the batch size, so the cost per query falls only as queries wait to share it. The ratio that 0.1.0 published was
measured near saturation, at a p99 of 130 to 257 ms.

The releases ran alternately, three times for 4 s (8 s at 20 QPS), under `lockstep up` and the same `lockstep bench --clients 2
--zipf-exponent 1`, on otherwise idle machines with 32 virtual cores of an AMD EPYC. Machine B is a Zen 3 **with AVX2 only**;
the model of machine A was not recorded. Nodes have two routers of one thread. No answer was wrong. In a run with failed queries,
the cost is per answered query.

| Machine | Nodes x threads | QPS | Lockstep | p99 ms | Failed | Release 0.1.0 | p99 ms | Failed |
|---|---|---|---|---|---|---|---|---|
| B | 24 x 1 | 20 | 106,026 (99,868 to 107,550) | 33 to 49 | 0 | 109,404 (93,974 to 110,331) | 26 to 68 | 0 |
| B | 24 x 1 | 100 | 95,803 (94,245 to 97,794) | 52 to 60 | 0 | 99,856 (98,034 to 102,350) | 56 to 62 | 0 |
| A | 24 x 1 | 300 | 75,631 (74,336 to 76,090) | 97 to 101 | 0 | 75,447 (73,500 to 76,800) | 97 to 128 | 0 |
| A | 24 x 1 | 2,000 | 13,168 (13,127 to 13,200) | 776 to 957 | 7 to 149 | 13,840 (13,709 to 13,994) | 415 to 423 | 797 to 1,141 |
| A | 3 x 8 | 300 | 76,800 (75,272 to 77,510) | 85 to 89 | 0 | 77,544 (75,647 to 78,045) | 76 to 84 | 0 |
| A | 3 x 8 | 2,000 | 13,146 (12,708 to 13,538) | 599 to 849 | 0 | 13,099 (13,045 to 13,613) | 611 to 655 | 166 to 636 |
| B | 6 x 1 | 300 | 21,679 (21,604 to 21,729) | 98 to 144 | 0 | 21,512 (21,178 to 21,646) | 100 to 176 | 0 |
| A | 6 x 1 | 700 | 9,490 (9,331 to 9,595) | 308 to 636 | 0 | 9,421 (9,248 to 9,465) | 262 to 477 | 0 |
| B | 6 x 1 | 700 | 16,995 (10,707 to 18,560) | 947 to 1,006 | 178 to 1,171 | 13,277 (10,514 to 19,029) | 966 to 996 | 4 to 1,220 |

Where no query failed, Lockstep costs 0.96 to 1.01 times as much as 0.1.0. At 2,000 QPS, six nodes of either release failed most queries
on both machines.

One layout had a p99 within 30 ms in all three runs: three servers of 32 threads at **20 QPS**, on machine B, with 24 to 29 ms and
122,119 (118,013 to 122,781) µs per query. At 50 QPS its p99 was 33 to 72 ms. With 10 threads it was 33 to 61 ms at 20 QPS.
On that machine, a packaged Faiss 1.10.0 with OpenBLAS takes 19,905 (19,752 to 24,294) µs, so Lockstep costs 6 times as much within the budget.

With AVX-512, three servers of two threads on 8 cores reach the ratio, but only at saturation:

```sh
scripts/benchmarks/compare_peers.py --directory work DATASET --sides lockstep-exact faiss-flat --qps 2000 --run-seconds 4 \
    --up-flags="--servers=3 --server-flag=--threads=2"
```

| QPS | p99 | Lockstep | Faiss | Faiss / Lockstep |
|---|---|---|---|---|
| 300 | 82 ms in the last run | 20,518 (19,791 to 20,710) | 8,447 (8,280 to 9,377) | 0.4 |
| 700 | 90 ms in the last run | 9,219 (9,168 to 9,327) | 9,238 (8,170 to 9,734) | 1.0 |
| 2,000 | 268 to 375 ms; 295 queries of one run failed | 3,200 (3,185 to 3,357) | 9,657 (8,765 to 9,939) | 3.0 |

## ivf search

Times are CPU microseconds per top-300 query over 48 shards, on an otherwise idle virtual machine with AVX-512 (AMD EPYC). Memory
bandwidth bounds the search, and on this shared host it varies by up to 2x. Peers has the cost of the whole service.

### Stages

The search library on one thread, on 1.5M `trained` rows. The shares of a `perf record` divide the median of six runs. The roofline takes
the range that `build/release/memory_probe` measured around them: 15 to 28 GB/s sequentially, and 17 to 23 ns for 256 random bytes and 38 to 53 for 512.

```sh
build/release/ivf_benchmark DATASET --checked-queries 0 --timed-queries 8192 --batch-sizes 1 1 1 1 1 1
```

| Stage | Work | Time | Roofline |
|---|---|---|---|
| Scan coarse codes | 66,915 rows, 2.4 MB | 125 | 85 to 160 |
| Refine | 2,989 scattered rows of 72 bytes | 35 | At most 50 to 70 |
| Rescore | 536 vectors, and the ids of the hits | 43 | 20 to 28 for the vectors |
| Predict, select and sort | 26 cells | 68 | |
| Total | | 271 (260 to 282) | |

Each stage that reads memory is near the limit for a query that reads its own lists.

### Data, k and dimension

The same program with `--checked-queries 500 --timed-queries 2048 --batch-sizes 1 1 1 1`: the median and range of the last three runs.

| Data | Case | Mean recall | First percentile | Rows scanned | Refined | Rescored | Time |
|---|---|---|---|---|---|---|---|
| `trained`, 1.5M | | 0.959 | 0.87 | 65,909 (4.4%) | 2,993 | 537 | 279 (216 to 327) |
| | `--k 10` | 0.983 | 0.80 | 80,524 | 1,353 | 31 | 282 (256 to 308) |
| | `--k 1000` | 0.959 | 0.88 | 79,879 | 6,900 | 1,627 | 651 (558 to 655) |
| | `--float16` | 0.959 | 0.87 | 65,869 | 2,994 | 537 | 254 (248 to 257) |
| | `LOCKSTEP_INSTRUCTION_SET=avx2` | 0.959 | 0.87 | 65,909 | 2,993 | 537 | 311 (307 to 316) |
| `trained`, 4.8M | | 0.956 | 0.85 | 146,691 (3.1%) | 3,856 | 590 | 554 (537 to 571) |
| `trained`, 300,000 | Dimension 512 | 0.958 | 0.90 | 66,806 (22%) | 2,501 | 443 | 664 (499 to 667) |
| | Dimension 768 | 0.958 | 0.87 | 75,383 (25%) | 2,489 | 424 | 487 (479 to 493) |
| `als`, 1.5M | | 0.960 | 0.88 | 3,005 (0.2%) | 1,692 | 373 | 61 (58 to 61) |
| `item2vec`, 1.5M | `--metric cosine` | 0.961 | 0.87 | 111,465 (7.4%) | 2,119 | 449 | 316 (299 to 326) |
| `sift`, 1.5M | `--metric l2` | 0.958 | 0.86 | 46,799 (3.1%) | 2,542 | 398 | 307 (296 to 315) |
| `two-tower`, 1.5M | | 0.957 | 0.86 | 10,804 (0.7%) | 1,205 | 355 | 255 (250 to 257) |

A small k saves nothing: the first percentile of a top 10 needs more rows than that of a top 300.
The journal compares the designs.

### Unusual queries

`ivf_benchmark --unusual-queries` changes each query so that it resembles no sample. Mean recall of 100 queries on 1.5M rows, and the rows scanned as a
multiple of a plain query's:

| Query | `trained` | `item2vec` | `sift` | `two-tower` |
|---|---|---|---|---|
| Its components shuffled | 0.982, 12x | 0.977, 8x | 0.995, 12x | 0.980, 4x |
| Negated | 0.971, 6x | 0.971, 11x | 0.994, 5x | 0.955, 2x |
| The mean of two | 0.957, 0.7x | **0.937**, 1.2x | 0.971, 3x | 0.955, 1.4x |

### Filters

The whole service on 1.5M items, as for the peers, on 8 cores of an otherwise idle AMD EPYC (Zen 3) **with AVX2 only**:
the median and range of three runs, and the lowest recall (mean, first percentile). Every reported run had a p99 within 30 ms.
Unfiltered queries ran at about 3,300 QPS, and each filter at a rate chosen to keep the service about as busy. Correlated tags
mark whole neighbourhoods, and unusual ones the items that score lowest for sample queries.

```sh
taskset -c 0-7 scripts/benchmarks/compare_peers.py --directory work --filters --run-seconds 2 DATASET
```

| Filter | Passing | Target ratio | `trained` | Ratio | Recall | `item2vec` | Ratio | Recall |
|---|---|---|---|---|---|---|---|---|
| None | 100% | | 635 (631 to 648) | 1.00 | 0.953, 0.85 | 774 (732 to 801) | 1.00 | 0.952, 0.87 |
| Random | 50% | 2 | 698 (673 to 703) | 1.10 | 0.962, 0.89 | 914 (793 to 942) | 1.18 | 0.964, 0.90 |
| Random | 10% | 2 | 846 (821 to 911) | 1.33 | 0.981, 0.94 | 833 (815 to 981) | 1.08 | 0.961, 0.88 |
| Random | 1% | 4 | 572 (551 to 572) | 0.90 | 0.995, 0.98 | 434 (382 to 476) | 0.56 | 0.981, 0.95 |
| Random | 0.1% | 4 | 325 (317 to 353) | 0.51 | 1.000, 1.00 | 385 (372 to 411) | 0.50 | 1.000, 1.00 |
| Correlated | 50% | 2 | 688 (670 to 722) | 1.08 | 0.966, 0.89 | 994 (914 to 997) | 1.28 | 0.962, 0.88 |
| Correlated | 10% | 2 | 1,041 (1,016 to 1,079) | 1.64 | 0.987, 0.94 | 1,006 (977 to 1,090) | 1.30 | 0.971, 0.91 |
| Correlated | 1% | 4 | 704 (671 to 791) | 1.11 | 0.995, 0.98 | 446 (445 to 472) | 0.58 | 0.987, 0.94 |
| Correlated | 0.1% | 4 | 299 (267 to 314) | 0.47 | 1.000, 1.00 | 343 (317 to 364) | 0.44 | 1.000, 1.00 |
| Unusual | 50% | 2 | 2,208 (2,197 to 2,367) | **3.48** | 0.983, 0.93 | 1,536 (1,478 to 1,580) | 1.98 | 0.965, 0.88 |
| Unusual | 10% | 2 | 2,868 (2,588 to 3,041) | **4.52** | 0.993, 0.98 | 2,381 (1,799 to 2,553) | **3.07** | 0.987, 0.94 |
| Unusual | 1% | 4 | 840 (742 to 850) | 1.32 | 0.998, 0.99 | 631 (545 to 634) | 0.81 | 0.996, 0.98 |
| Unusual | 0.1% | 4 | 302 (281 to 307) | 0.48 | 1.000, 1.00 | 331 (305 to 348) | 0.43 | 1.000, 1.00 |
| Blocklist | 80% | 1.25 | 946 (812 to 1,096) | **1.49** | 0.962, 0.90 | 1,056 (945 to 1,068) | **1.36** | 0.961, 0.88 |

Every case meets the recall gates, and every random and correlated tag meets its cost target. Bold figures miss it: **the
blocklist, the unusual 10% of both data sets, and the unusual half of `trained`**. The unusual half of `item2vec` meets it by
less than the range of its runs.

Filters cost more on an index with many cells, where predicting the lists takes most of the time. In the search library, on a busy machine,
tags that pass 10% cost **1.8 to 5 times** a plain query on `sift` and `two-tower`, and unusual ones up to about 20 times.

## Exact search on one core

These figures are for the search library alone, without routers or a network. They are CPU time on
a virtual core of a shared AMD EPYC (Zen 5) with AVX-512 VNNI, at a load average of 14 to 90 on 32
cores: the median of three runs, and the range. A loop of `vpdpbusd` alone reaches 260 to 375 GMAC/s
on this machine, depending on its neighbours.

### 4.8 million two-tower items

Dimension 128, `dot`, 48 segments, k = 300.

```sh
lockstep generate --output data --items 4800000
build/release/measure_exact_scan --vectors data/vectors.npy --queries data/queries.npy
```

| Batch size | Queries/s | GMAC/s | Bound by |
|---|---|---|---|
| 1 | 30 (27 to 35) | 18 | Memory bandwidth |
| 8 | 251 (210 to 254) | 154 | Memory bandwidth |
| 32 | 389 (363 to 390) | 239 | Both |
| 64 | 479 (442 to 482) | 294 | Multiplication |
| 128 | 484 (438 to 485) | 298 | Multiplication |

The measured data came from a NumPy implementation of the same distribution.

### Other cases

Gaussian data in 12 segments of 12.8 million values, at batch size 64. Unless stated, the metric is
`dot`, the dimension 128 and the limit 110: a node's share of k = 300.

```sh
build/release/exact_benchmark
```

| Case | GMAC/s |
|---|---|
| Default | 265 (228 to 273) |
| Limit 10 | 306 (283 to 314) |
| Limit 300 | 220 (198 to 238) |
| Limit 1,000 | 163 (126 to 173) |
| Limit 10,000 | 37 (32 to 48) |
| Dimension 100 | 273 (237 to 275) |
| Dimension 768 | 128 (105 to 158) |
| `cosine` | 277 (275 to 285) |
| `l2` | 289 (285 to 295) |
| `l2`, 10,000 standard deviations from the origin | 283 (271 to 286) |
| `l2`, 0.1% of the vectors 10,000 times longer | 275 (268 to 283) |
| A filter that passes 50% | 197 (159 to 218) |
| A filter that passes 2% | 144 (130 to 185) |
| A filter that passes 0.1%, counting the skipped rows | 1,466 (1,069 to 1,557) |
| A million blocked ids, with 10% of the catalog among them | 232 (173 to 236) |
| All vectors identical, so that every row is rescored | 5.3 (4.9 to 5.6) |
| `LOCKSTEP_INSTRUCTION_SET=avx2` | 76 (70 to 83) |
| `LOCKSTEP_INSTRUCTION_SET=portable` | 15 (14 to 17) |

## Tail latency

All processes and the load generator share one virtual machine with 8 AMD EPYC virtual CPUs, on a host that
has other tenants. The catalog is 4.8M `two-tower` items in an `ivf` index of 48 shards x 3 replicas, built by the
release that serves it, with k=300. Load is open loop, with a 1.5x burst for 100 ms of each second. Figures are
the median and range of three runs.

### Latency and CPU time by load

1% of node replies are delayed by 100 ms. Every router, node and server has one thread, except that the three
servers have two. The four rows of a rate ran alternately, for 5 s each. CPU time is per answered query, and includes
the kernel.

```sh
mkdir -p /tmp/tail-latency
T="scripts/benchmarks/tail_latency.py --directory /tmp/tail-latency --router-threads 1 --clients 2"
$T --nodes 6 --qps 3000 steady    # add --servers N, or --binary with a new --directory for release 0.1.0
```

| QPS | Layout | p50 ms | p99 ms | CPU µs | Shed |
|---|---|---|---|---|---|
| 3,000 | 0.1.0: 6 nodes, 2 routers | 1.2 (1.0-1.7) | 4.5 (3.4-6.2) | 637 (597-660) | 0 |
| 3,000 | 6 nodes, 2 routers | 2.4 (1.2-3.4) | 9.0 (4.4-13.9) | 960 (880-976) | 0 |
| 3,000 | 6 servers, half of the catalog each | 1.3 (1.0-1.8) | 4.9 (4.4-77) | 926 (868-946) | 0 |
| 3,000 | 3 servers, the whole catalog each | 0.9 (0.8-1.3) | 3.1 (3.1-5.3) | 563 (502-594) | 0 |
| 9,000 | 0.1.0: 6 nodes, 2 routers | 3.8 (3.5-5.1) | 8.7 (7.2-13.9) | 299 (291-310) | 0 |
| 9,000 | 6 nodes, 2 routers | 24 (24-25) | 337 (273-415) | 731 (730-747) | 2 to 4% |
| 9,000 | 6 servers, half of the catalog each | 25 (24-29) | 372 (311-399) | 779 (735-814) | 6 to 12% |
| 9,000 | 3 servers, the whole catalog each | 1.1 (0.9-1.8) | 18 (4.8-27) | 424 (382-428) | 0 |

**On this data, a query in the same layout costs 1.5 to 2.4 times what it did in 0.1.0**, and 9,000 QPS saturate the
machine unless each server holds the whole catalog. The `ivf` index is designed for
trained embeddings. In these runs every node of a query also ranked the cells, which the router now does
once; the page has not been measured again since. Versions that 0.1.0 built keep their index.

### Stragglers

144 nodes of one thread and one replica share the 8 cores, at 200 QPS for 8 s. 1% of their replies are delayed by 100 ms.
A query is late after 30 ms. Extra work is the shard searches of hedges. No query failed.

```sh
$T --qps 2400 --seconds 8 --clients 1 stragglers-144
```

| Release | Hedging | Late | p50 ms | p99 ms | Extra work | CPU ms per query |
|---|---|---|---|---|---|---|
| 0.2.0 | Off | 38%, 40% | 10, 16 | 116, 122 | 0 | 20, 22 |
| 0.2.0 | Default | 0.13% (0-6.5), 3.3% (1.4-3.9) | 7.1, 9.8 | 23, 40 | 1.8% | 20, 22 |
| 0.2.0 | Tied requests | 47%, 53% | 29, 32 | 91, 101 | 100% | 30, 32 |
| 0.1.0 | Default | 0, 0 | 4.1, 6.6 | 9.8, 16 | 1.1% | 12, 14 |

Each pair is from two machines, which ran the releases in opposite orders. **The target of at most 0.1% late queries is missed, and
release 0.1.0 meets it.** A sub-query costs about 170 µs more than it did there, so the 48 of one query queue for the 8 cores. Each node
now chooses its own lists.

### Overload

Three processes of one thread hold the whole catalog each. Searches are made more expensive, so that they saturate
before the load generator does. Capacity is the highest rate with a p50 of 20 ms and no error, without bursts. The
load rises from 60% to 200% of that for 6 s. The target is a goodput of 90%, a p99 of the answered queries of
100 ms, no timeout, and recovery within 2 s. **Servers meet it with default flags.**

```sh
$T --nodes 3 --servers 3 --slowdown 2 --max-qps 16000 overload failures
```

| Layout | Capacity, QPS | Goodput, % of capacity | p50 ms | p99 ms | Timeouts | Recovery, s |
|---|---|---|---|---|---|---|
| 3 servers | 5,125 | 125 (114-126) | 26 | 91 (85-91) | 0 | 0.25 |
| The same, one down | 3,750 | 112 (107-119) | 26 | 72 (69-73) | 0 | 0.25 |
| 0.1.0: 3 nodes, 2 routers, `--slowdown 4` | 11,000 | 82 (82-91) | 140 (137-144) | 559 (548-649) | 0 | 0.25 |
| The same, one node down | 7,875 | 100 (94-126) | 149 (147-150) | 449 (340-703) | 0 | 0.25 |

Goodput exceeds 100% because capacity has a latency bound, so the servers were offered only 1.6 and 1.8 times
what they answered. Latencies are those of the added load. A load within a few percent of the limit is worse for
latency than a clear overload: calls are deferred for up to half their timeout before any is shed.

### One failed server

The same three servers at 60% of 4,125 QPS, the highest rate with a p99 of 30 ms, for 10 s. The fault starts after 2 s.
No query failed. **These runs do not show the target of 30 ms in every window**: it is missed with each fault, and
in one run without any.

| Fault | p50 ms | Worst 5 s window's p99 ms | Maximum ms |
|---|---|---|---|
| None | 1.5 (1.2-1.7) | 29 (6.8-62) | 64 (13-183) |
| Killed | 1.7 (1.4-2.0) | 34 (20-35) | 77 (39-94) |
| Paused | 1.7 (1.3-1.9) | 33 (33-47) | 97 (84-152) |
| 5x slower | 1.8 (1.6-2.1) | 39 (27-67) | 103 (103-149) |

## Rollouts under load

`scripts/benchmarks/rollout.py` starts a cluster on one machine, applies open-loop load with vectors for two spaces,
and rolls out an `ivf` version in a new space (two-tower data, 48 shards x 3 replicas, k = 300). The load then
continues for as long again without a rollout, as the control. The ratio is that of the worst 5 s window's p99 in the
two periods, and its target is 1.25. Each cell lists three runs.

**The target is missed in six of nine runs.** The machines were virtual, on shared AMD EPYC hosts, and the control alone
varies severalfold, so these runs do not resolve a ratio of 1.25.

```sh
R="scripts/benchmarks/rollout.py --directory work"
$R --steady-seconds 10 --items 2400000
$R --steady-seconds 10 --items 2400000 --qps 300 --nodes 144 --node-cores 0 --limit-factor 2.05
$R --steady-seconds 15 --items 1000000 --nodes 3 --limit-factor 2.1 --cold-seconds 120
```

| | 12 nodes of one core | 144 nodes on shared cores | 3 nodes of one core, new replicas 5x slower for 2 minutes |
|---|---|---|---|
| Cores of the machine | 32 | 32 | 8 |
| Queries/s | 550: 60% of the measured capacity | 300 | 575, 1,309, 966: 60% of each machine's |
| Limit, relative to steady memory | 1.4 | 2.05 | 2.1 |
| Steady and peak index memory, MiB | 351, 491 | 29, 57 | 583, 1,165 |
| Resident set above the index bytes, peak and final, MiB (worst run) | 128, 72 | 63, 53 | 268, 58 |
| Fewest serving replicas of a shard | 2 | 3 | 3 |
| Time to active, s | 26, 23, 22 | 26, 23, 26 | 394, 422, 394 |
| Failed queries | 0 | **90**, 0, **248** | 0 |
| Worst p99 with the rollout, ms | 75, 84, 44 | 832, 76, 618 | 44, 34, 20 |
| Worst p99 of the control, ms | 30, 26, 45 | 59, 33, 440 | 18, 50, 46 |
| **Ratio** | 2.5, 3.3, 1.0 | 14, 2.3, 1.4 | 2.4, 0.7, 0.4 |

In the two 144-node runs with failed queries, the machine's virtual CPUs waited for the host for 581 and 813 s in
under two minutes, against 139 s in the other. A smaller repeat failed none with enough cores; with too few, all of
its failures were shed or timed-out queries, also without a rollout.

Without the warm gate (`--node-flag=--disable-warm-gate`), cold replicas made 4,047 to 24,182 queries fail in release
0.1.0; that was not measured again.

### The real cost of a cold replica

Microseconds per sub-query on 12 fresh segments of the 4.8M version: the median of three runs of
`build/release/cold_cost --store STORE --version a`.

| Segment memory | First 16 queries | Next 240 | Repeated | Page faults per query, first 16 |
|---|---|---|---|---|
| Read into huge pages, as a node does | 32 | 25 | 24 | 0 |
| Read into small pages | 43 | 28 | 26 | 0 |
| Mapped from the page cache | 561 | 151 | 28 | 100 |
| Mapped from disk | 26,600 | 215 | 37 | 100 |

### 200 cutovers

`pytest tests/test_node_resources.py -m slow -s`, with 40,000 items on three nodes. Descriptors and the
disk cache do not grow. The controller's first growth is its allocator's thread caches.

| MB | After 8 cutovers | After 200 | After 400 |
|---|---|---|---|
| Node resident set | 68 to 76 | 65 to 77 | 72 to 75 |
| Router resident set | 41 | 44 to 47 | 45 to 48 |
| Controller resident set | 45 | 58 | 56 |
| etcd database | 1.5 | 2.3 | 2.3 |

## Control plane

Unless stated otherwise, figures are from 32 virtual cores of an AMD EPYC (Zen 5), with every process on that machine.

### Activation and rollback

12 nodes, 4 routers, 3 etcd members and 48 shards of 100,000 items in total, at 2,000 QPS, with no failed
query. Ten rounds. Other jobs kept the load average between 60 and 130, so these are upper bounds.
Times start when the client sends the command.

```sh
PYTHONPATH=python scripts/benchmarks/time_activation.py
```

| Command | Last router announces the epoch, median (worst) | Reported `active`, median (worst) | Target |
|---|---|---|---|
| `activate` | 33 ms (98) | 68 ms (131) | 100 ms to all routers |
| `rollback` to the resident version | 31 ms (53) | 66 ms (138) | 1 s |
| `rollout`, from disk caches | 1.8 s (3.2) | 1.8 s (3.2) | |

### 1,000 nodes on a real etcd

The real leader, three etcd 3.5 members with their data in memory, and 16 stub routers share one virtual machine of 8
cores. 1,000 stub nodes run on two more, behind a user-space tunnel. The table has two versions of 480 shards and
400 kB. The stubs use the real membership code, report every table and once per second, and load nothing. A run is ten
rollbacks; the two releases ran in turn, three times each.

After the rollbacks, etcd is confined to two cores and the nodes are stopped for 8 s, so that all their leases expire.

| | Target | This release | Release 0.1.0 |
|---|---|---|---|
| Runs that completed their rollbacks | | 3 of 3 | 0 of 3 within 85 s: leases expired under the fan-out |
| Command to the last router: medians (worst) | 100 ms | 60, 61 and 77 ms (80, 98 and **101**) | |
| Command to `active`: medians (worst) | | 138, 134 and 184 ms (167, 186 and 207) | |
| Nodes with a lease after the expiry | All | All within 4 s | 672 to 788 after 42 s |

The script runs the same programs on one machine, where the stubs compete with etcd and need more than 8 cores:

```sh
experiments/control_plane/run_stub_cluster.sh 1000 480
```

`--reserve-etcd-member`, on every process, gives routers and controllers the first etcd member by address and nodes the
others. These runs do not use it.

Routers watch the table itself, and nodes a compressed copy. Above 16 nodes, an activation reaches the nodes only after the
routers, and each process spreads its saves, its routine reports and its retries over 10 ms per node, up to 5 s. A server
counts as a node, so with 1,000 watchers of the copy and no such precedence, two runs took medians of 80 and 97 ms to the
last router, and at worst 132 ms.

### Planning

Model nodes, three replicas. The median of three runs, at a load average of about 130. The dry run
plans every wave; it also precedes each rollout. The target is 1 s.

```sh
build/release/planning_benchmark --benchmark_repetitions=3
```

| Nodes | Shards | Limit | Size skew | Waves | Dry run | Slowest decision | Table writes |
|---|---|---|---|---|---|---|---|
| 12 | 48 | 1.4x | 1 | 4 | 5 ms | 2 ms | 10 |
| 12 | 48 | 1.4x | 9 | 6 | 10 ms | 5 ms | 13 |
| 12 | 48 | 1.3x | 1 | refused | 120 ms | | |
| 144 | 48 | 2x | 1 | 2 | 2 ms | 1 ms | 7 |
| 120 | 480 | 1.4x | 1 | 4 | 160 ms | 46 ms | 10 |
| 720 | 480 | 1.4x | 1 | refused | 629 ms | | |
| 1,000 | 480 | 2x | 1 | 2 | 76 ms | 27 ms | 7 |
| 1,000 | 480 | 1.01x | 1 | 5 | 636 ms | 214 ms | 12 |
| 1,000 | 480 | 1.01x | 9 | 7 | 785 ms | 149 ms | 18 |

The limit is relative to the fullest node. On 12 nodes, the lowest limit that the planner accepts is at
most 1.34x for 20 random versions at each of the skews 1, 3, 9 and 30 (`build/release/packing_limit`).

### Replica layout

A simulation: the real planner and the router's real replica choice, with a queueing model of nodes
whose time is mostly search, at a limit of 1.4x. Each cell has the nodes per query and, in parentheses, the capacity
relative to an ideal steady cluster. The failed node is the worst one.

```sh
build/release/replica_layout
```

| State | 6 nodes: grouped | Spread | Mirrored | 12 nodes: grouped | Spread | Mirrored |
|---|---|---|---|---|---|---|
| Steady | 2.1 (1.00) | 2.0 (1.00) | 2.0 (1.00) | 4.3 (1.00) | 4.0 (1.01) | 4.0 (1.01) |
| Steady, one node failed | 2.4 (0.82) | 2.4 (0.82) | 2.0 (0.66) | 4.6 (0.88) | 5.2 (0.88) | 4.0 (0.67) |
| Staged, at two replicas | 3.0 (0.97) | 4.0 (0.94) | 4.0 (0.94) | 6.0 (0.96) | 8.2 (0.90) | 8.0 (0.90) |
| Staged, one node failed | 3.0 (0.51) | 4.6 (0.77) | 4.0 (0.63) | 6.0 (0.47) | 9.8 (0.78) | 8.0 (0.60) |
| The same after repair | 3.0 (0.76) | 3.2 (0.80) | 3.2 (0.75) | 5.6 (0.73) | 7.4 (0.83) | 7.0 (0.67) |
| Activated, at two replicas | 3.0 (0.97) | 4.0 (0.94) | 3.0 (0.97) | 6.0 (0.96) | 8.1 (0.90) | 6.0 (0.96) |
| Activated, one node failed | 3.0 (0.51) | 4.6 (0.77) | 3.0 (0.50) | 6.0 (0.47) | 10.0 (0.78) | 6.0 (0.47) |

## Upserts

A small upsert is active in about half a second. At 45M items, an upsert of 2% took
about 30 s without merging and about 80 s with it, on a network that limited the builder to 60 MB/s.

### Small upserts

```sh
PYTHONPATH=python scripts/benchmarks/time_upserts.py --items 1500000
```

One idle 8-core VM with three servers; `ivf`, string ids, tags and a price. Seconds, medians of 5.

| Items | Change | CLI build | CLI rollout | Python build | Python rollout |
|---:|---|---:|---:|---:|---:|
| 20,000 | 10 whole rows | 0.10 | 0.31 | 0.08 | 0.23 |
| 20,000 | 400 whole rows | 0.15 | 0.61 | 0.16 | 0.47 |
| 20,000 | 400 prices | 0.19 | 0.67 | 0.19 | 0.47 |
| 20,000 | 400 deletes | 0.16 | 0.66 | 0.16 | 0.47 |
| 1,500,000 | 10 whole rows | 0.16 | 0.34 | 0.16 | 0.23 |
| 1,500,000 | 10 prices | 0.18 | 0.30 | 0.17 | 0.24 |
| 1,500,000 | 10 deletes | 0.17 | 0.32 | 0.16 | 0.28 |
| 1,500,000 | 30,000 whole rows | 0.38 | 2.13 | 0.47 | 1.99 |

A rollback takes 0.08 s through the CLI and 0.02 s through Python. Every build reads the base's id
lists, which at 45M items are 360 MB: 6 s on the network below.

### A day of upserts, back to back

The step `upsert` of a scenario changes 2% of the items 24 times, under load.

```sh
scripts/benchmarks/run_scenario.py upsert deploy/scenarios/{peak-hour,upserts}.toml --hosts ...
```

Each column is one run, with a memory limit of 1.4 times a full version.

| | 45M items | 1.5M items |
|---|---|---|
| Data set | `two-tower`, float16, 13.0 GiB | `trained` |
| Hardware | Shared VMs: six 8-core servers, an 8-core builder, MinIO on five 2-core hosts | One 8-core VM for three servers, the store, the builder and the load |
| Offered load | 80,000 QPS, 1% stragglers | 2,000 QPS |
| Upserts | 15; the run was stopped there | 24 |
| From input to active | 23 to 39 s for the first seven, which merge nothing; 77 to 88 s for four of the last five | Median 6.4 s, maximum 8.2 s |
| Bytes written, of a full version | 2.1 to 6.0% without merging, up to 11.4% with it | Mean 7.8%, maximum 11.2% |
| CPU per query, before and after | 430 and 518 µs (1.20x) | 1,142 and 1,576 µs (1.38x) |
| Recall afterwards | Mean 0.983, first percentile 0.91, worst shard 0.967 (304 queries) | Not measured |
| Wrong, mixed or incomplete answers | 0 of 73M | 0 of 398,008 |
| Failed queries | 5% before the first upsert, about 20% during upserts | 0.5% |

- The 45M cluster was overloaded before the first upsert, with a p99 of about 250 ms. That run shows
  correctness and the cost of the build, not latency at peak load. Its two CPU figures come from
  different commits.
- A smaller repeat failed queries only when it lacked CPU time, and then only by shedding and timeouts. Upserts that
  follow one another without a pause raised the servers' CPU use 2.6 to 2.9 times there.
- At 45M the builder's network was the limit. A merging upsert reads 1.75 GB at about 60 MB/s and
  writes 1.2 GB at about 95 MB/s, with one of eight cores busy: 54 to 62 s for the build, then 22 to
  29 s for the rollout.
- Upserts 8 to 10 took 90 to 116 s, before merged shards were loaded in one wave. One of the last five
  took 157 s, because a GET request to the store stalled.
- Index memory after 15 upserts was 1.19 times that of the full version. Its peak reached the limit in
  both runs.

## String ids, attributes and Parquet

### Searches

```sh
lockstep generate --output data --items 1500000 --distribution trained
PYTHONPATH=python scripts/benchmarks/time_catalog.py data --directory work
```

1.5M generated `trained` items of dimension 128 in 48 `ivf` shards, on two servers of two threads, on an otherwise
idle AMD EPYC with 32 virtual cores. k is 300 unless stated.

#### Cost per query

CPU time of both servers for 1,600 queries in batches of 16: the median and range of three rounds. Recall is against
brute force on 96 queries. The first row is a version with integer ids and no attributes; the others share one version
with string ids, tags and four attributes. The two were trained on different samples, which is part of their difference.

| Query | CPU µs | Against unfiltered | Mean recall | Lowest |
|---|---|---|---|---|
| Integer ids | 712 (700 to 731) | | 0.963 | 0.87 |
| String ids, unfiltered | 919 (906 to 925) | 1.0 | 0.963 | 0.90 |
| 3 attributes returned | 1,025 (1,000 to 1,387) | 1.1 | 0.963 | 0.90 |
| Range, 50% pass | 1,331 (1,281 to 1,338) | 1.4 | 0.973 | 0.94 |
| Range, 10% pass | 2,019 (1,963 to 2,256) | **2.2** | 0.973 | 0.91 |
| Range, 1% pass | 2,331 (2,106 to 2,331) | 2.5 | 0.979 | 0.94 |
| Range, 0.1% pass | 269 (269 to 481) | 0.3 | 1.000 | 1.00 |
| Range that follows the vectors, 10% pass | 2,650 (2,556 to 2,681) | **2.9** | 0.972 | 0.86 |
| 2 OR groups, 16% pass | 2,025 (1,919 to 2,313) | **2.2** | 0.980 | 0.93 |
| 3 per seller, Zipf sellers | 1,075 (1,019 to 1,106) | 1.2 | 0.969 | 0.90 |
| 3 per brand, where a brand is a region of the vectors | 3,487 (3,450 to 3,875) | **3.8** | 0.959 | 0.87 |

The bold figures miss the target of 2 for conditions that 10% or more pass. A filtered search has to scan more lists
for the same number of hits: in a profile of the 10% range, the scan takes 44% of the time and the range 8%. A limit on
groups that fill the top of the ranking takes a second, filtered search for twice as many hits.

#### Time per call

Median milliseconds with string ids, by the method of the interfaces page. Each case
repeats one query.

| Search | gRPC | HTTP | Python | asyncio | CLI |
|---|---|---|---|---|---|
| k=10 | 2.3 | 2.4 | 2.5 | 2.8 | 42 |
| Plain | 2.4 | 2.5 | 2.8 | 3.0 | 39 |
| k=10,000 | 8.4 | 9.2 | 9.9 | 9.8 | 58 |
| Batch of 1,000 | 333 | 464 | 345 | 264 | 275 |
| 3 attributes returned | 2.8 | 3.1 | 3.3 | 3.4 | 45 |
| The same, k=10,000 | 10 | 13 | 12 | 11 | 58 |
| By string id | 1.0 | 1.0 | 1.3 | 1.3 | 43 |
| 10 exclusions | 2.3 | 2.3 | 2.5 | 2.8 | 44 |
| 100,000 exclusions | 15 | 30 | 22 | 24 | 90 |
| 1 range | 3.3 | 3.4 | 3.8 | 3.8 | 39 |
| 16 ranges | 4.4 | 4.2 | 4.7 | 4.7 | 41 |
| 2 OR groups | 4.7 | 4.6 | 5.1 | 5.2 | 41 |
| 100 OR groups | 6.9 | 6.2 | 6.7 | 6.7 | 43 |
| 3 per seller | 2.1 | 2.2 | 2.3 | 2.6 | 38 |
| The same, k=10,000 | 17 | 19 | 19 | 24 | 59 |
| Plain, with 1,000,000 blocked strings | 2.7 | 2.9 | 2.9 | 3.1 | 41 |

| Block, then unblock | Python | CLI |
|---|---|---|
| 1 string | 33 | 137 |
| 1,000,000 strings | 2,200 | 3,100 |

### Parquet

```sh
PYTHONPATH=python scripts/benchmarks/time_parquet.py --binary true    # only converts
PYTHONPATH=python scripts/benchmarks/time_parquet.py --dimension 8
```

The catalog has 45 parts of a million rows, each with a SKU, a vector, two tags and three attributes. The conversion
peaks at 0.3 GiB of memory, at dimension 128 as at 8. At dimension 8 the `exact` build that follows peaks at 10.8 GiB.
A whole build from Parquet at dimension 128 has not been measured.

## Interfaces and features

Measured on 8 virtual cores of a shared 32-core AMD EPYC (Zen 5), with every process on those cores.

### Time per call

```sh
PYTHONPATH=python scripts/benchmarks/time_interfaces.py
```

The catalog has 480,000 two-tower items of dimension 128 in 48 `ivf` shards, on three nodes. Other jobs kept
the load average at about 90, so latencies are upper bounds, and differences below 1 ms or 1.5x mean little.

Median milliseconds of one run, with one call at a time and k=300 unless stated. Each case repeats one
request. The gRPC and HTTP columns send prepared bytes over an open connection and do not parse the response.
The Python columns include the conversion from and to NumPy, on grpcio 1.51. The CLI starts a process per call.

| Search | gRPC | HTTP | Python | asyncio | CLI |
|---|---|---|---|---|---|
| plain, k=10 | 0.43 | 0.63 | 0.88 | 0.89 | 64 |
| plain | 0.77 | 0.90 | 1.1 | 1.4 | 64 |
| plain, k=10,000 | 8.3 | 9.6 | 9.1 | 9.5 | 74 |
| filter, 1 tag (50% of items) | 1.8 | 1.8 | 2.4 | 2.5 | 63 |
| filter, 1 tag (0.1%) | 0.64 | 0.75 | 1.0 | 1.1 | 62 |
| filter, any of 500 tags (50%) | 3.5 | 3.6 | 4.3 | 4.3 | 61 |
| `exclude_ids`, 10 | 0.75 | 0.90 | 1.2 | 1.2 | 58 |
| `exclude_ids`, 100,000 | 5.9 | 23 | 7.6 | 7.8 | 86 |
| `item_id` | 0.84 | 1.0 | 1.2 | 1.4 | 64 |
| batch of 10 | 3.3 | 4.2 | 4.0 | 4.0 | 66 |
| batch of 1,000 | 77 | 166 | 95 | 98 | 169 |
| plain, with 1,000,000 blocked ids | 0.82 | 0.95 | 1.2 | 1.3 | 64 |

| Blocklist add, then remove | Python | CLI, which also waits for the routers |
|---|---|---|
| 1 id | 22 | 171 |
| 1,000,000 ids | 684 | 840 |

Most of a CLI call is the start of the process, which loads about 100 shared libraries, so put many queries in
one `--queries` file. JSON conversion costs a router 66 µs for a plain query (`search_json_benchmark`).

### Cost to unfiltered queries

```sh
scripts/benchmarks/measure_feature_cost.py --directory work
```

CPU time of the whole service on 4.8M items in 48 `ivf` shards, at 5,000 QPS over gRPC, where a query takes 160
to 235 µs. Each run starts two clusters of two nodes and a router, one of them with the feature. Both take the same
load at the same time: 3 s to warm them, and 10 s that are measured.

| Feature | Runs | Change, median (range) |
|---|---|---|
| None, which shows the noise | 6 | +0.5% (+0.3% to +1.4%) |
| Version built with tags | 4 | +0.5% (+0.0% to +2.0%) |
| 1% of the items blocked | 6 | +2.4% (+1.4% to +2.6%) |
| The same 1%, in a list of 1,000,000 ids | 6 | +2.2% (+1.6% to +3.0%) |
| 2.2% blocked, the share of a full list at 45M (105,000 ids in `work/blocklist.txt`) | 4 | +3.4% (+3.3% to +3.5%) |
| TLS on every connection, and tokens | 4 | +11.8% (+9.4% to +13.1%) |

An unfiltered query does not read the tags, and an empty blocklist adds no work. A blocklist stays within a
budget of 3% at 1% of the items, whatever its length. **It costs more when it holds a large share of the catalog**
(figures), so remove such items with a refresh.
