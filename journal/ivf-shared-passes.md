# `ivf` searches in shared passes

This entry replaces the execution of [one `ivf` search](ivf-search.md), whose last commit is da1723b. The
[codes](ivf-product-codes.md) and the [check](ivf-check-and-widen.md) have their own entries. The size of partitions and the storage of candidates have
[changed since](ivf-scan-roofline.md).

## Problem

A query of 45M trained items cost 5 to 11 ms, where the main job leaves 0.7. Each query read its lists alone, in rounds that
depended on each other, so no read could be shared. A plan crossed the network with each sub-query, a costly search was paused and
moved to other threads, and five corrections had grown around the rounds.

## Choices

| Question | Options | Choice |
|---|---|---|
| The unit between the node and the index | A batch with barriers, as in the prototype; steps of single queries | Steps: start, scan a partition, finish a pass. A query joins a circular scan at any partition, so nothing waits for a batch or for a stalled thread. `exact` uses the same steps, and `Searcher` is a loop over them. |
| Who plans | The router; each node | Each node. The router loads no quantizer, a request is the same for all nodes, and the planned first round with its fallback is gone. The price is about a quarter of a sub-query's time on 1/12 of the catalog. |
| The number of partitions | One per version and node; always 64, with a mask per pass | 64 with a mask. Searches of any versions, shards and log positions can share a call, and a merge changes nothing for the node. A table uses one partition per 131,072 slots, because each costs a query a few cache misses and a lock. |
| Where candidates go | A vector per query and partition; a vector per thread, appended under the query's lock | The second. It has the same cache misses, and serves any number of tables. Every later step selects by thresholds and not by position, so the order of the threads cannot change a result. A group limit does depend on the order, and sorts its candidates first. |
| The state of a filter | A matcher per thread and query; constant matchers | Constant, with their buffers on the stack. A row list lost its cursor, and is searched from its start for each range. |
| A bound on a step | Rows only; rescoring too | Both. Ties make every scanned row a candidate, so a step rescores at most 16,384 rows of dimension 128 and continues in a pass without partitions. |
| Few passing rows | A path of the `ivf` search; the exhaustive search | The exhaustive search, whenever 50 times the passing rows are fewer than the next pass's slots. It is the code of `exact`, of written buffers and of brute force, so `ScoreAllRows` is gone. |

## Each change's own gain

AVX2, CPU µs per query. The machine had four times as many runnable threads as cores, so times are 1.3 to 2 times those of a quiet
one, and only the shares of a profile and runs side by side compare.

| Change | Measured on | Before | After |
|---|---|---|---|
| Candidates are selected by index, and the ids of the first step are prefetched | `ivf_benchmark`, 4 of 48 shards of trained 45M, batch 256: the finishing step, median of 5 | 16.9 | 14.6 |
| The searches' state and the ends of their candidate arrays are prefetched | The same: the share of batching, copying and locking in the profile | 8.8% | 6.4% |
| Rows that the blocked-row cache knows are not rescored | Trained 1.5M, 20% blocked: rescored rows | 772 | 618 |
| The masks of changed columns are gathered from whole words of each segment | `live_shard_benchmark`, one run: a range of 10% with 1% and 20% of the prices changed | 521, 721 | 335, 364 |
| The same | A tag with 1% and 20% of the tags changed | 549, 874 | 357, 408 |

## Filters

`ivf_benchmark trained-1.5m --float16 --shards 12 --filters --batch 128`, k = 300, AVX2, with the recall of 100 queries. Times are the
median and range of three runs at ten runnable threads per core. The plain case took 143 to 211 µs in earlier runs, so a ratio may be up to
1.4 times higher. A *correlated* tag marks one region of the catalog, and an *unusual* one the rows that the sample queries score lowest.

| Passing rows | Recall: mean, first percentile | Scanned rows | µs | Ratio |
|---|---|---|---|---|
| All | 0.954, 0.86 | 43,000 | 207 (152 to 267) | |
| Random, 50% | 0.981, 0.95 | 81,000 | 345 (323 to 354) | 1.7 |
| Random, 10% | 0.979, 0.94 | 123,000 | 235 (225 to 344) | 1.1 |
| Random, 1% | 0.973, 0.93 | 322,000 | 364 (336 to 387) | 1.8 |
| Random, 0.1% | 1, 1 | 1,500, scored | 211 (204 to 212) | 1.0 |
| Correlated, 50% | 0.985, 0.94 | 89,000 | 387 (379 to 388) | 1.9 |
| Correlated, 10% | 0.992, 0.95 | 327,000 | 651 (525 to 685) | 3.1 |
| Correlated, 1% | 0.999, 0.99 | 571,000 | 662 (495 to 676) | 3.2 |
| Unusual, 50% | 0.986, 0.94 | 555,000 | 1,514 (1,424 to 1,574) | 7.3 |
| Unusual, 10% | 0.974, 0.84 | 1,372,000 | 1,126 (925 to 1,247) | 5.4 |
| Unusual, 1% | 1, 1 | 1,284,000 | 1,056 (1,021 to 1,087) | 5.1 |
| A blocklist of 20% | 0.956, 0.87 | 46,000 | 229 (214 to 358) | 1.1; 1.3 to 1.6 in earlier runs |
| A blocklist of 90% | 0.978, 0.93 | 120,000 | 306 (302 to 354) | 1.5 |

The target is 2 times where 10% or more pass, and 4 times below. Correlated tags of 10% and unusual tags miss it: the plan assumes that
every list has the same passing fraction, so it learns the depth of the hits pass by pass. Counting each list's passing rows before the plan
is untried. Filters are also not calibrated, and so reach 0.98 where 0.95 is asked.

## What failed

- **A floor on the fine estimate alone.** A candidate was kept if its estimate reached the floor. Where the floor is a known score,
  such as a minimum score, half of the rows at it were lost: 9 to 18 hits of 20. The floor now has the fine margin.
- **Ending a search on a probe's estimates.** They may be those of deleted rows, so the planner now sees true scores before it ends one.
- **The true k-th score as the only threshold of rescoring.** 100 near duplicates have one fine code, so their errors are one draw. When it was
  two deviations too low, the first rescored rows ruled out all others, and the recall of that query was 0.4 to 0.6. The threshold now stays below
  the k-th estimate too. Lower calibrated margins brought the fault back for written rows, whose errors are three times as large,
  so rows outside the cells get 1.75 times the margins, as [before](bug-near-duplicates-in-the-outlier-cell.md).
- **Masks for every sub-query that names a part of merged lists.** On a cluster in a rollout they took 5.4 of the search's 47 points, beside 18.5
  for the scan. Where 55% of the rows or more are named, the others are now dropped after refining. Such a sub-query still costs as much as one of all shards of the lists.
- **`absl::Mutex` for the candidates.** Debian builds it with deadlock detection, which took 3% of a search.
