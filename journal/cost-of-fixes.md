# The cost of the correctness fixes

## Queries

Commits b88edce and d13ddb4 alternated three times on an otherwise idle 32-core AMD EPYC machine. Between them lie the
checks of `ivf` for drifted queries and dense rounds, attribute fetches, and the last check of the blocklist. Each built
its own version of 1M generated items. Three servers with two threads answered 3,000 queries/s from `lockstep bench` for
5 s. The figures are their CPU µs per query, as median (range). No query failed.

| Data, k | b88edce | d13ddb4 |
|---|---|---|
| `trained`, 300 | 533 (526-559) | 533 (493-536) |
| `trained`, 10 | 346 (341-360) | 329 (327-349) |
| `easy`, 300 | 591 (567-615) | 543 (538-631) |
| `easy`, 10 | 311 (303-311) | 239 (229-267) |

Ordinary queries thus show no cost. Filters, cells, searches by id and the fixes before b88edce were not measured.

The same method then compared c8d2eca with 5f062e4, which adds the [extra rounds of `ivf`](bug-long-rows-below-the-outlier-limit.md),
the verified ranking of cells, and the changes of the flow-control window. No query failed.

| Data, k | c8d2eca | 5f062e4 |
|---|---|---|
| `trained`, 300 | 510 (506-527) | 628 (608-684) |
| `trained`, 10 | 318 (316-322) | 372 (368-428) |

## Rollouts under load (O9)

The 144-node rollout ran three times on b88edce, with the command of [0.2.0](measurements-0.2.0.md). Two runs failed no
query. The third shared the machine with compilers: its worst window during the rollout had a p99 of 37 ms, its control
rose to 1 s, and 140 queries failed. The report does not say in which period.

The 24 upserts first found [a false rejection](bug-upsert-measured-in-part.md). After that fix all became active, in a
median of 11.7 s, within 1.4 times the memory, with no wrong answer. 11,326 of 599,693 queries failed, and those that the
report lists were shed; none failed in the 20 s that were checked before the first upsert. Other jobs shared those cores.

Two more runs, on c8d2eca, had 8 cores without other jobs, on a machine whose other cores were saturated:

| Builder | Failed queries | p99, and that of the worst 5 s | Median upsert |
|---|---|---|---|
| On the same 8 cores | 822 of 799,521, shed | 115 and 445 ms | 11.9 s |
| On other cores | 0 of 899,224 | 21 and 113 ms | 10.2 s |

All nine failures that the first report lists fell into a run of the builder or the generator, and none into a rollout. So
the rollouts fail no query; a builder that takes the servers' cores does.

## The recall fixes after 0.4.0

`ivf_benchmark --filters` on 1.5M generated items of the kind `trained`, k = 300, batches of 256, AVX2, on a separate 32-core machine.
Microseconds per query: the median and the range of three alternating runs. The recall is equal in every case.

| Case | `f977f71b` | `d9af4bc8` |
|---|---|---|
| No filter | 193 (190 to 214) | 205 (178 to 275) |
| A random 10% | 315 (309 to 347) | 316 (295 to 362) |
| A correlated 10% | 378 (373 to 384) | 373 (363 to 378) |
| A range of 10% | 379 (319 to 468) | 321 (315 to 350) |

An earlier, quieter run without a filter gave 181 (180 to 183) against 183 (179 to 185) for `04e90c5b`. This measures the index alone, without written rows.

## Wider searches and further cells

`ivf_benchmark --float16 --parts 4 --batch 32 --filters` on the same kind of 1.5M items, k = 300, AVX2, on a separate 32-core machine with noisy neighbours.
Microseconds per query, as above, and the scanned rows.

| Case | `44a003a4` | `ee14d69a` | Rows |
|---|---|---|---|
| No filter | 59 (56 to 63) | 62 (48 to 123) | 17,785 and 17,840 |
| A random 10% | 157 (149 to 186) | 186 (136 to 190) | 53,817 and 54,162 |
| A correlated 10% | 170 (168 to 196) | 227 (165 to 247) | 86,900 and 88,958 |
| An unusual 10% | 493 (375 to 817) | 540 (403 to 602) | 358,740 and 367,305 |

The ranges overlap in each case, so these runs neither show nor exclude a cost; the rows grew by 0.3 to 2.4%. The quietest pair of runs differs by -18 to +8%.
Tight topics cost more. A tester counted the search cost at 1M rows: 2.4 times with a 10% filter at k = 300, and 4.2 times with a 2% filter at k = 30.
With assigned shards it was 2.4 times with a 30% filter at k = 10, and 1.2 times without a filter. The old code already met the recall gates there.
The filter on rows with changed tags, and the router's choice of a position, also changed and are not timed.
