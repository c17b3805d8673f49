# Measurements of the search in shared passes

These runs precede [the later ones](measurements-0.4.0.md). Each of three benchmarks had a fresh virtual machine of 32 EPYC
cores with AVX2 and no AVX-512. The first two had 512 KiB of L2 per core and 32 MiB of reported L3. Nothing else ran on a machine, and the commits alternated.

## 45M generated items

```sh
lockstep generate --distribution trained --items 45000000 --output data
lockstep build --store store --version v1 --space a --index ivf --vector-type float16 \
    --vectors data/vectors.npy --queries data/calibration_queries.npy
lockstep up --directory cluster --store store --servers 1 --replicas 1 --server-flag=--threads=24 &
lockstep rollout v1 --cluster cluster/cluster.json --wait-for complete
lockstep bench --cluster cluster/cluster.json --space a --queries data/queries.npy \
    --qps RATE --duration 5s --zipf-exponent 0 --seed RATE --json
```

The rate rose until 5% of the queries failed. CPU time is that of all processes in `cluster.json`, divided by the answered queries. The load
generator ran on the same machine, and the store was in memory. Cells are CPU µs; p50 ms; p99 ms. A layout is servers x search threads.

| | da1723b | d2318f58 and 0b1dd32b |
|---|---|---|
| Build in the first two benchmarks, s | 95, 85 | 53, 52 |
| Cells; scanned items | 1,676; 2% | 497; 1.73% |
| The build's recall: mean, first percentile, worst shard | 0.967, 0.87, 0.96 | 0.955, 0.85, 0.95 |
| The same of 300 sampled answers of one server | 0.974, 0.92, 0.96 | 0.954, 0.87, 0.94 and 0.955, 0.86, 0.94 |
| The same of four servers | 0.975, 0.92, 0.96 | 0.957, 0.86, 0.94 |
| From `up` to a complete rollout on one server with an unused store, s | 43, 43 | 66, 73 |

No sampled answer was wrong.

### First benchmark

| Commit and layout | QPS | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| da1723b, 1 x 24 | 700 | 4,934; 6.6; 27.1 | 4,740; 6.5; 29.1 | 4,694; 6.8; 28.5 |
| | 1,400 | 6,091; 7.2; 33.5 | 5,524; 6.7; 32.5 | 5,260; 6.2; 31.5 |
| | 2,000 | 6,794; 6.9; 39.6 | 6,483; 7.5; 40.4 | 6,365; 6.5; 35.9 |
| | 2,800 | 7,299; 10.1; 55.6 | 7,327; 15.9; 166.0; 162 failed | 7,413; 10.2; 69.2 |
| | 4,000 | 8,110; 29.7; 138.8; 3,396 failed | 8,071; 24.6; 84.4; 3,027 failed | 8,214; 100.0; 343.3; 3,530 failed |
| da1723b, 4 x 6 | 700 | 6,898; 3.3; 13.4 | 7,496; 3.2; 13.5 | 7,623; 3.4; 15.7 |
| | 1,400 | 7,223; 3.4; 46.5 | 7,597; 3.4; 62.6 | 7,575; 3.7; 34.1 |
| | 2,000 | 8,074; 3.9; 54.5 | 8,211; 4.3; 57.8 | 7,951; 3.9; 48.3 |
| | 2,800 | 8,905; 20.8; 156.4; 65 failed | 8,604; 17.2; 144.5 | 8,821; 26.1; 159.6 |
| | 4,000 | 8,749; 52.4; 161.2; 4,269 failed | 8,493; 50.8; 171.1; 3,879 failed | 8,879; 53.4; 198.6; 4,549 failed |
| d2318f58, 1 x 24 | 700 | 2,409; 2.9; 8.8 | 37,862; 69.2; 217.2 | 38,171; 66.5; 223.8 |
| | 1,400 | 2,319; 3.8; 11.4 | 39,209; 313.9; 649.0; 3,366 failed | 39,655; 284.2; 623.7; 3,423 failed |
| | 2,800 | 2,400; 4.0; 13.7 | | |
| | 5,600 | 3,518; 5.5; 21.0 | | |
| | 10,000 | 2,513; 14.2; 97.0 | | |
| | 14,000 | 2,065; 27.1; 66.5; 7,623 failed | | |
| d2318f58, 4 x 6 | 700 | 8,367; 3.6; 10.7 | 3,598; 2.6; 8.7 | 3,731; 2.7; 9.2 |
| | 1,400 | 6,081; 4.4; 14.1 | 3,016; 3.4; 10.4 | 3,149; 3.7; 11.5 |
| | 2,800 | 3,782; 4.7; 20.5 | 2,819; 4.4; 14.9 | 3,071; 4.5; 22.2 |
| | 5,600 | 3,099; 4.9; 17.9 | 3,144; 4.9; 27.1 | 3,084; 4.9; 23.9 |
| | 10,000 | 2,550; 25.6; 156.4; 2,828 failed | 2,584; 12.6; 46.0 | 2,573; 13.0; 45.1 |
| | 14,000 | | 1,975; 30.0; 162.8; 3,311 failed | 1,962; 28.0; 147.4; 3,095 failed |
| | 18,000 | | 2,030; 37.0; 116.1; 25,448 failed | 1,930; 35.9; 101.0; 22,251 failed |

### Runs before the lists were merged

In runs 2 and 3 of d2318f58 on one server, **a query cost 38 ms, 16 times as much as in run 1**, and 2.2 cores were busy without queries. In
run 1 on four servers, 3.2 cores were. The other runs began with at most 0.22 busy cores.

The likely cause follows from the code; the logs were not kept. These clusters used the store of an earlier one, and so probably resumed `v1` as
the active version. `ListMerger` does not hold a sole replica of it until its lists are merged. The rollout returned after 40 s,
against 66 s in run 1, so the hold's limit of 2 minutes had not expired. The second benchmark deleted the store's `clusters/` before each run, and no run was affected.

### Second benchmark

| Commit and layout | QPS | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| da1723b, 1 x 24 | 700 | 4,948; 7.2; 29.1 | 4,746; 6.7; 29.4 | 4,804; 6.4; 28.8 |
| | 1,400 | 5,464; 6.2; 32.2 | 6,030; 6.7; 35.5 | 5,721; 6.5; 31.2 |
| | 2,800 | 7,601; 10.7; 80.3 | 7,544; 10.2; 72.0 | 7,408; 10.2; 69.2 |
| | 4,000 | 8,123; 27.1; 124.4; 2,992 failed | 7,980; 24.8; 104.0; 2,839 failed | 8,086; 28.8; 145.9; 3,278 failed |
| 0b1dd32b, 1 x 24 | 700 | 2,400; 2.7; 8.6 | 2,559; 3.1; 9.6 | 2,585; 3.2; 9.5 |
| | 1,400 | 2,403; 3.6; 13.5 | 2,345; 3.9; 11.7 | 2,450; 3.9; 11.7 |
| | 2,800 | 2,541; 4.2; 17.9 | 2,510; 4.0; 13.0 | 2,635; 4.1; 16.2 |
| | 5,600 | 3,265; 5.1; 24.1 | 3,724; 5.8; 23.4 | 3,427; 5.3; 23.9 |
| | 7,500 | 3,216; 8.2; 19.7 | 3,299; 9.4; 23.2 | 3,285; 8.3; 19.9 |
| | 10,000 | 2,544; 10.7; 28.2 | 2,514; 13.0; 40.0 | 2,522; 12.7; 43.8 |
| | 14,000 | 1,970; 25.3; 57.3; 5,236 failed | 2,010; 27.4; 59.6; 6,574 failed | 2,049; 26.6; 57.8; 7,799 failed |

The cost does not fall steadily with the rate: it is 1.3 times as high at 5,600 and 7,500 QPS as at 2,800. The cause was not isolated.
At saturation it is twice what [`ivf_benchmark`](ivf-product-codes.md) takes on one thread of another machine, on really trained items.

### Third benchmark: four servers with router plans

The commands are those above, with `--servers 4` and `--threads=6`. The store's `clusters/` was deleted before each run, and every run began with
at most 0.20 busy cores. No answer was recomputed, so the only recall is the build's.

| | da1723b | 30eb82bf |
|---|---|---|
| Build, s | 92 | 49 |
| Cells; scanned items | 1,676; 2% | 497; 1.63% |
| The build's recall: mean, first percentile, worst shard | 0.967, 0.867, 0.962 | 0.954, 0.867, 0.949 |
| From `up` to a complete rollout, with the servers' data directories in memory, s | 11, 14, 14 | 11, 11, 11 |

| Commit and layout | QPS | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| da1723b, 4 x 6 | 700 | 6,448; 3.0; 12.4 | 6,965; 3.3; 17.0 | 7,161; 3.2; 14.4 |
| | 2,800 | 8,395; 10.2; 95.1 | 9,295; 41.2; 223.8; 353 failed | 9,257; 30.0; 208.7; 61 failed |
| 30eb82bf, 4 x 6 | 700 | 3,200; 2.1; 7.1 | 3,266; 2.2; 7.4 | 3,153; 2.1; 7.2 |
| | 2,800 | 2,356; 4.3; 12.5 | 2,395; 4.3; 16.0 | 2,461; 4.4; 16.5 |
| | 7,500 | 2,333; 8.8; 39.2 | 2,448; 9.4; 29.4 | 2,372; 9.1; 38.8 |
| | 10,000 | 2,249; 11.8; 46.5 | 2,475; 21.8; 77.9 | 2,349; 11.9; 36.2 |
| | 14,000 | 1,963; 31.2; 172.8; 2,128 failed | 2,178; 32.8; 158.0; 8,870 failed | 1,958; 28.3; 153.3; 2,385 failed |
| | 18,000 | 1,987; 37.7; 122.0; 23,182 failed | | 1,882; 37.0; 112.6; 17,897 failed |

At 700 and 2,800 QPS a query costs 0.46 and 0.26 times as much as in da1723b. In the first benchmark, on another machine, the two valid runs of d2318f58 gave
0.49 and 0.33. **The cost at saturation has not changed:** about 2,000 µs, at 12,000 to 14,400 answered QPS. The cause was not isolated.

## Beside Faiss

```sh
scripts/benchmarks/compare_peers.py DATASET --directory work --zipf-exponent 0 --run-seconds 4 \
    --sides lockstep baseline faiss --baseline-binary OLD
```

The data sets have 1.5M items. Cells are CPU µs, with the rate and the p99 in ms. A run that misses 30 ms is repeated at 0.7 times the
rate, and the script does not print the missed one; * marks a run that followed one.

| Data | Side | Run 1 | Run 2 | Run 3 | Lowest recall: mean, first percentile |
|---|---|---|---|---|---|
| `trained` | 0b1dd32b | 329 (11,314; 13) | 339 (11,314; 30) | 344 (11,314; 26) | 0.957, 0.87 |
| | da1723b | 593 (5,657; 16) | 685 (3,960; 7)* | 678 (3,960; 7) | 0.968, 0.88 |
| | Faiss, `nprobe` 119, `k_factor` 2 | 846 | 992 | 833 | 0.963, 0.80 |
| `item2vec` | 0b1dd32b | 290 (13,454; 22) | 362 (9,418; 7)* | 371 (9,418; 11) | 0.956, 0.86 |
| | da1723b | 536 (4,709; 9)* | 528 (4,709; 4) | 538 (4,709; 5) | 0.971, 0.90 |
| | Faiss, `nprobe` 96, `k_factor` 1.6 | 684 | 704 | 688 | 0.955, 0.80 |

Faiss is conda-forge's `faiss=1.7.4=*cpu*`, which reports `OPTIMIZE AVX2`. Its 1.9.0 and 1.10.0 report `GENERIC`. The layout is
`IVF1024,PQ128x4fsr,Refine(SQ8)`; with 512 lists, tuning gave 883 µs against 825 on `trained`, and 774 against 663 on `item2vec`. Tuning ran beside a
compilation. The [earlier comparison](peer-comparison.md) used Faiss 1.16.1 with AVX-512 and Zipf queries, so its ratios do not compare with these.

## Figures from the development of release 0.3.0

These were in the manual until their mechanisms were replaced or measured again.

TLS costs 12% (`measure_feature_cost.py`).

**`exact`.** One core scans 4.8M items at 30 QPS singly, bound by memory, and at 479 in batches of 64, near its
multiplication limit (`measure_exact_scan`). The service is 3 times as cheap as Faiss's flat index only at saturation;
within 30 ms it costs **6 times as much**.

**Interfaces.** On 480,000 `easy` items a call takes 0.8 ms over gRPC, 0.9 over HTTP, 1.1 from Python and 64 from the
CLI, which starts a process (`time_interfaces.py`, one run on a busy machine).

### Faults and rollouts

One machine, `easy` data (`tail_latency.py`, `rollout.py`, `cutover_cases.py`). The rows of stragglers and of the rollout
on 12 nodes predate the present index. Overload and failures use 500,000 items, and give the medians of three and two runs.

| Case | Target | Measured |
|---|---|---|
| Stragglers, 144 nodes on 8 cores, 200 QPS | 0.1% above 30 ms | **0.13% and 3.3%** on two machines; 39% without hedging |
| Twice the capacity, 12 nodes; with one down | Goodput 90%, p99 100 ms | 106%, 80 ms; 100%, 93 ms (one run **110**) |
| One of 12 nodes killed, paused or slow, at 60% load | Worst p99 30 ms | 25, 22, 20 ms; no failure |
| Rollout on 12 nodes, at 60% load | Worst p99 1.25 times the control's | **2.5, 3.3**, 1.0; with 1.4 times the memory it may now be refused |
| 300 out-of-distribution queries a second beside 1,000 ordinary ones, on six Xeon cores | No late query | None is late or fails; p99 3, 2, 2 ms |
| Rollout on 144 nodes, 300 QPS, with the fixes | Worst p99 1.25 times the control's | 0.6, **2.2**; no failure. In a third run, on a busy machine, the control had a p99 of 1 s and 140 queries failed |
| Twice the capacity, the fault suite's `goodput` | Goodput 90%, p99 100 ms | 95%, 92%, **89%**; **161, 311, 655 ms** |

A change of the space must fail no query and keep the p99 of every 5 s window within 30 ms. These runs use one-thread
servers with 1.4 times their steady memory, on 32 Intel Xeon cores, where a server can use a second core. Each figure
is one run. Nine servers hold 2M items, and twelve hold 500,000.

| Servers | Load | Case | Worst window's p99 |
|---|---|---|---|
| 9, whole catalog | 40% | No fault | 7, 10, 4, 5 ms, and **37** beside a compilation; no failure |
| 12, whole catalog | 12,000 QPS (53%) | A kill in the first wave, at the activation, in the restoration | 10, 11, 6 ms; no failure |
| | | A kill in the main wave (1 s windows) | 14 ms; no failure |
| | | Clients of the old space, a rollback | 9, 10 ms; no failure |
| 12, two per copy | 6,000, 9,500 QPS | A kill at the activation (1 s windows) | 11, 8 ms; no failure |
| 9, and 12 with two per copy | The predicted capacity | Held before the activation, one server down | 9, 9 ms; **31, 97** on one core per server; no failure |

### Control plane

An activation reaches the last of 4 routers in 33 ms (worst 98; `time_activation.py`). With 1,000 stub nodes on a real
etcd it takes 61 ms (worst **101**, against 100), and all nodes recover from a mass lease expiry within 4 s
(`experiments/control_plane/run_stub_cluster.sh`). Planning a rollout takes 5 ms for 12 nodes, and up to 785 ms for
1,000 (`planning_benchmark`). Memory and descriptors stay flat over 400 cutovers (`tests/test_node_resources.py`).

### Builds

45M generated items build in 98 s and 9.2 GiB on 32 cores, and 6 shards refresh in 15 s (two runs).
