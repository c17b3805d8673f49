# Comparing with Faiss and Redis

## Problem

The cost targets are ratios to Faiss, so an error on the peer's side moves the verdict as much as an
error on ours. Current figures are in [the benchmarks](../docs/benchmarks.md#cost-per-query).

## Choices

- CPU time, not wall time, on both sides. The same Faiss index took 412 to 762 µs per query at load
  averages from 19 to 133, so the sides also alternate.
- Faiss gets every advantage that a user could give it: batches of 4,000, the same repeated Zipf
  queries, and settings tuned on the very queries that judge its recall. Of two layouts and four
  refinement factors, `IVF16384,PQ128x4fs` with factor 2 was the cheapest in both tuning runs.
- Redis is not charged for the scatter and the merge.

## What failed

`omp_set_num_threads(1)` does not limit a pthread build of OpenBLAS, and the script read only the
calling thread's CPU time. `IndexFlatIP` then appeared to take 3,060 µs per query, which would have made
it faster than `exact`. That figure implies 400 GFLOPS on one core, above the processor's peak. With
the BLAS library limited too it takes 8,080 to 12,200 µs. The unsharded IVF index had appeared as 323 to
492 µs for the same reason.

With both libraries unlimited, OpenMP's spinning threads starved those of OpenBLAS, and a flat search of
2,000 queries did not finish in two minutes on 32 cores.

## The index of format 3

CPU µs per top-300 query on 1.5M items: the median and range of three alternating runs, with all other work on the 32-core
machine suspended. Both releases ran with default flags on three one-thread servers, at one fixed rate for 2 s per run, with
a p99 within 30 ms and no failed query. The rate is below the highest possible one, so idle etcd members and controllers weigh
more than in [the earlier table](measurements-0.2.0.md). Faiss 1.16.1 and OpenBLAS used AVX-512. The commit is 7923582, which
precedes a change to the candidates of long searches.

| Data | QPS | Lockstep | Recall | Release 0.2.0 | Recall | Faiss | Recall |
|---|---|---|---|---|---|---|---|
| `trained` | 4,000 | 634 (571 to 670) | 0.967 | 531 (487 to 553) | 0.957 | 450 (433 to 545) | 0.954 |
| `als` | 15,000 | 161 (159 to 179) | 0.956 | 149 (148 to 161) | 0.955 | 1,046 (1,042 to 1,140) | 0.956 |
| `item2vec` | 3,000 | 579 (495 to 605) | 0.960 | 649 (634 to 672) | 0.963 | 520 (486 to 528) | 0.958 |

**On `trained`, the new index costs 1.19 times as much as 0.2.0, beyond the range of the runs.** It also returns a recall that is
0.01 higher, which may be part of the cause; that was not isolated. Half of Faiss's time is met only on `als`.

After [the changes to the search](ivf-search.md#each-changes-own-gain), at commit 9585212, by the same method. Release 0.1.0 has no
servers, and ran three one-thread nodes and a router; on `als` it builds an `exact` index. The host was slower than above.

| Data | QPS | Lockstep | Release 0.2.0 | Release 0.1.0 | Faiss | Recalls, in that order |
|---|---|---|---|---|---|---|
| `trained` | 3,000 | 470 (470 to 507) | 523 (517 to 567) | 1,017 (1,015 to 1,075) | 804 (706 to 832) | 0.957, 0.959, 0.961, 0.954 |
| `als` | 15,000 | 123 (111 to 152) | 143 (136 to 153) | | 1,084 (1,073 to 1,183) | 0.955, 0.955, 0.956 |
| `item2vec` | 3,000 | 472 (395 to 517) | 656 (599 to 682) | 888 (876 to 1,013) | 648 (526 to 714) | 0.960, 0.962, 0.963, 0.958 |

Faiss took 450 µs on `trained` in the first table and 804 here, with the same settings, so the ratios to it are uncertain by as much.

At 45M `trained` items, in five alternating runs with 8 threads on every side and uniformly drawn queries:

| Side | CPU µs | Recall: mean, first percentile |
|---|---|---|
| One server with its etcd and controllers, at 2,800 QPS and a p99 of 7 to 13 ms | 2,111 (1,951 to 2,145) | 0.961, 0.85 (284 answers) |
| The one-file prototype of the search | 1,861 (1,664 to 1,953) | 0.952, 0.81 |
| Faiss, in batches of 4,000 | 10,756 (9,725 to 11,411) | 0.961, 0.81 |

The service takes 1.13 times the prototype's time. Four runs shortly before had the same ratio, with pairs from 0.93 to 1.33.

Faiss had the layout that was best for each data set in the earlier table, with its parameters tuned again. `easy` and 6M
`trained` items were tuned, but not timed on a quiet machine.

| Data | Layout | `nprobe` | `k_factor` |
|---|---|---|---|
| `trained`, 1.5M | `IVF512,PQ128x4fsr,Refine(SQ8)` | 57 | 1.6 |
| `als`, 1.5M | `IVF512,PQ128x4fsr,Refine(SQfp16)` | 152 | 4.5 |
| `item2vec`, 1.5M | `IVF1024,PQ128x4fsr,Refine(SQ8)` | 102 | 1.6 |
| `easy`, 1.5M | `PCA48,IVF8192,PQ48x4fsr,Refine(SQ8)` | 338 | 2 |
| `trained`, 6M | `IVF512,PQ128x4fsr,Refine(SQ8)` | 53 | 2.5 |
| `trained`, 45M | `IVF2048,PQ128x4fsr,Refine(SQ8)`, the only one tried | 204 | 4.5 |

OpenBLAS chose its AVX2 kernels on this processor until `OPENBLAS_CORETYPE=SkylakeX` was set.
