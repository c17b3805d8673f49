# Measurements of release 0.4.0

Every run behind [the benchmarks](../docs/benchmarks.md) that used one machine. Each benchmark had a fresh virtual machine of 32 EPYC cores
with AVX2 and no AVX-512, and nothing else ran on it. The commands are those of that page.

## First benchmark: writes, failures and the control plane

Commit `13fd4012`, alternating with the overload of `da1723b`. The virtual CPUs waited 23, 31 and 7 s for the host during the three runs of 9 to 11 minutes.

### Writes on 45M items

MinIO's data was in memory, and the servers' data directories on disk.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Restart before any change, s; CPU s | 13.2; 42.4 | 13.0; 41.6 | 13.4; 43.1 |
| The servers' CPU µs per query before | 2,866 | 2,772 | 2,879 |
| 20,000 a second: acknowledgement p99, staleness p99, query p99, ms | 463, 37, 15.7 | 472, 45, 19.0 | 467, 40, 19.8 |
| Recall: mean, first percentile, written items | 0.957, 0.883, 1 | 0.957, 0.880, 1 | 0.957, 0.880, none |
| CPU µs per query after it | 2,836 | 2,702 | |
| 100,000 a second: acknowledgement p99, staleness p99, query p99, ms | 543, 247, 57.3 | 554, 205, 41.6 | |
| CPU µs per query after it | 2,937 | 2,980 | |
| The slowest write around the leader's death, ms | 8,887 | 9,915 | |
| Restart after 7.5M changes, s; CPU s | 27.0; 75.7 | 25.3; 73.7 | |

No change and no query of the two streams failed. In run 3 no sampled answer should have held a written item, and the script failed on the missing figure.
So the recall of 1 among written items rests on very few hits. The pause after the leader's death was 5.5 to 6.2 s with 1.2M changes of 1.5M items
([commit `7aaf6f7`](change-log.md#measurements)); the cause of the difference was not isolated.

### Failures and overload

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Capacity within 30 ms, QPS | 17,250 | 16,500 | 16,875 |
| Worst window's p99, ms: no fault, killed, paused, slow | 13.3, 14.2, 10.5, 22.7 | 9.2, 9.4, 12.6, 13.7 | 15.6, 13.3, 23.2, 18.8 |
| Overload: capacity; goodput; p99 ms; recovery s | 21,750; 109%; 88; 0.25 | 20,250; 111%; 74; 0.25 | 21,375; 105%; 84; 0.25 |
| With a node down | 19,875; ended by the runner's timeout | 19,500; 92.6%; 85; 0.25 | 20,250; 90.5%; 91; 0.25 |
| `da1723b` | 7,500; 111%; 102; 0.25 | 7,125; 112%; 92; 0.25 | 8,625; 96%; 140; 3 |
| `da1723b` with a node down | 6,938; 104%; 117; 0.25 | 6,750; 105%; 93; 0.25 | 6,750; 121%; 90; 1.5 |
| `rollout.py`: the refused rollout's worst wave with one node down, QPS | 8,573 | 8,682 | 11,472 |

`rollout.py --nodes 6 --stop-after capacity` reached the runner's timeout of 40 s in all three runs.

### Control plane

Cells are the median and the worst time from the command, in ms. These stub nodes did not follow the log.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Activation: the last of 4 routers | 21.1, 27.1 | 20.8, 28.3 | 22.4, 26.8 |
| Reported active | 31.1, 41.8 | 32.2, 38.3 | 35.8, 40.6 |
| Rollback: the last router | 20.9, 28.4 | 21.1, 25.3 | 21.1, 23.4 |
| Reported active | 30.5, 38.8 | 30.3, 34.7 | 33.6, 33.7 |
| 1,000 stub nodes: the last of 16 routers | 43.2, 54.3 | 44.8, 55.5 | 42.8, 48.7 |
| Reported active | 102.0, 113.8 | 112.2, 134.5 | 101.2, 115.8 |

## Second benchmark: the peak hour and Faiss

Commit `aaf4d807`. The three peak hours shared one store in memory, under different cluster names. The rate was to be halved after a miss, and was.
The servers used 13.0, 9.1 and 9.1 cores, and the controller 1.3 to 1.4. The bare round trip's p99 was at most 6 ms in every window.
The refresh began at 15 s and the new space at 45; the server was killed at 67 s and restarted at 127. These are the p99 of each 5 s, in ms:

```text
2,560 QPS: 16 15 15 20 18 33 23 21 22 21 36 28 26 36 24 27 22 25 20 17 19 17 17 15 16 21 35 18 36 52 30 56
           19 109 45 22 33 19 18 30 22 17 26 15 15 23 49 46 28 23 27 20 24 20 17 20 23 19 18 24 19 18 18 18
1,280 QPS: 14 12 12 16 20 15 30 17 17 17 15 20 16 17 17 19 16 16 16 14 16 17 18 13 14 16 19 15 26 16 29 39
           19 20 42 16 14 16 14 13 13 12 11 12 16 11 13 12 14 12 13 12 14 14 14 13 12 13 16 15 14 14 14 11
1,280 QPS: 12 11 13 14 17 15 16 18 15 32 16 18 17 18 18 23 16 13 15 15 18 15 16 14 12 12 19 13 22 39 19 46
           13 14 14 14 14 15 12 13 14 11 12 12 15 11 21 13 14 13 12 13 14 12 13 15 13 13 15 21 16 16 15 14
```

The guess was that a quarter of the steady capacity would pass. It did not, nor did half of that, with a quiet probe. The late windows gather at 140 to 175 s;
the servers load and merge then, on cores and memory bandwidth that they all share, but the cause was not isolated.

| Data | Faiss layout, `nprobe`, `k_factor` | Mean recall and first percentile: Lockstep; 0.3.0; Faiss | 0.3.0's QPS |
|---|---|---|---|
| `trained` | `IVF1024,PQ128x4fsr,Refine(SQ8)`, 127, 1.6; 512 lists were tuned too | 0.955, 0.86; 0.977, 0.91; 0.953, 0.80 | 4,757 |
| `als` | `IVF512,PQ128x4fsr,Refine(SQfp16)`, 164, 3.2 | 0.966, 0.88; 0.965, 0.86; 0.953, 0.80 | 16,000 |
| `item2vec` | `IVF1024,PQ128x4fsr,Refine(SQ8)`, 97, 1.6 | 0.961, 0.88; 0.973, 0.91; 0.956, 0.80 | 4,709 |
| `sift` | `IVF4096,PQ128x4fs,Refine(SQ8)`, 141, 2 | 0.958, 0.85; 0.972, 0.89; 0.953, 0.80 | 5,657 |

The layouts are the best ones of [earlier comparisons](peer-comparison.md). On `als` a query costs 1.17 times as much as in 0.3.0. The training of 6M items
wrote no vectors within its 8 minutes.

## Third benchmark: the cost on 45M items

Commit `dc6191b5`. The virtual CPUs waited 14 s for the host in run 1, and **349 s** in run 2. Cells are CPU µs; p50 ms; p99 ms.

| Servers x threads | QPS | Run 1 | Run 2 |
|---|---|---|---|
| 1 x 24 | 700 | 2,112; 2.5; 6.5 | 2,239; 2.5; 6.7 |
| | 2,800 | 2,178; 4.0; 9.8 | 2,331; 4.0; 12.4 |
| | 7,500 | 2,324; 7.7; 21.6 | 2,650; 8.8; 31.8 |
| | 8,500 | 2,561; 10.4; 31.8 | 2,501; 9.3; 31.2 |
| | 10,000 | 2,504; 14.9; 61.4; 416 failed | 2,312; 47.4; 212.9; 8,727 failed |
| | 14,000 | 1,941; 26.9; 107.2; 3,836 failed | |
| The same with every thread on all cores | 7,500 | 2,401; 7.8; 18.1 | 2,403; 49.3; 128.2; 1,814 failed |
| | 14,000 | 1,946; 24.1; 94.2; 4,149 failed | |
| 4 x 6 | 700 | 3,231; 1.9; 7.6 | 4,123; 3.9; 17.0 |
| | 2,800 | 2,337; 4.2; 13.4 | 2,579; 14.5; 62.6 |
| | 5,600 | 2,470; 7.0; 21.0 | 2,851; 63.9; 346.7; 4,619 failed |
| | 7,500 | 2,445; 9.4; 42.1 | |
| | 10,000 | 2,415; 15.2; 58.4 | |
| | 14,000 | 2,127; 34.5; 166.0; 8,571 failed | |
| 144 nodes with stragglers | 500 | | 23,640; 4.1; 81.9 |
| | 1,000 | | 16,590; 5.6; 22.9 |
| | 2,000 | | 10,973; 10.7; 65.8 |
| | 4,000 | | 8,658; 65.2; 289.9; 4,919 failed |

The split over 1 to 48 nodes and the stub nodes were part of run 1. With log followers, the 1,000 stub nodes took 22 and 18 s for a rollout, against 0.7 without.

What failed:

- **`da1723b` gave no cost.** `measure_capacity.py` did not recognize that release's store as built, built it again in every run (74 and 75 s), and reached the runner's timeouts.
- That took the time of run 3, which was to include a forced rollout and the capacity of 6 nodes.
- `compare_peers.py --filters` reached its timeout of 170 s in run 2, before it printed its table.
