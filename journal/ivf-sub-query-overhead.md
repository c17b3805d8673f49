# What a sub-query costs beside its scan

## Problem

The aim was half of a sub-query's 100 to 150 µs at the same recall. **It was missed: a whole sub-query became 3% to 7% cheaper.** One that
[names a part of its node's shards](ivf-partial-sub-queries.md) gained 3% to 14%. The rest of this entry says why the parameters have nothing left to give.

The workload is one node of the main job: 5.6M of 45M generated rows in 994 cells, 25,000 written vectors, and batches of 80.

    lockstep generate --distribution trained --items 45000000 --only-shards 0-5 --output DIRECTORY
    written_rows_benchmark DIRECTORY --shards 6 --total-items 45000000 --batch 80 --percentages 0.45 --topic-size 6 --buffered-vectors 36

The benchmark calibrates the node's rows as if they were the catalog, which gives a recall of 0.93 for the 45M. So the parameters for k = 300 were set by hand, to
a coarse margin of 2.3 and a spread of 0.91. That gave the cluster's work: 88,000 rows in 100 ranges, 1,810 refined and 114 rescored, at a recall of 0.955.
The machine was a shared Xeon with a load average of 30 to 290. Two programs ran on one core at the same time, and the ratio of such a pair varied by about 5%.

## Where the time goes

| Share of a search thread | This machine, AVX2 | The cluster, Zen 4 |
|---|---|---|
| Coarse codes and refining | 71% | 51% |
| Selecting, queueing and scheduling ranges | 8% | 14% |
| Collecting and rescoring candidates | 12% | 13% |

By `memory_probe`, the reads alone take about 80 µs here: 10,000 lines in sequence at 5 to 6 ns, and 1,800 scattered ones at 14. Written rows add 11%.
**The recall fixes since `f977f71b` cost an ordinary query nothing:** 135.0 and 150.2 µs without and with changes there, and 134.1 and 149.8 at `752d0813`.

## Each change's own gain

| Change | Before | After |
|---|---|---|
| A sub-query with spare hits rescores in one step: rows | 114 | 98 |
| `FindThreshold` has no scalar remainder, and does not bisect when few keys reach its minimum: share of the profile | 1.4% | 0.5% |
| A hit's deletion is prefetched with its id: share of `AddScoredRows`, in runs that are half with changes | 2.5% | 1.4 to 2.1% |
| The schedule multiplies, sorts and writes in separate loops: share with AVX-512; with AVX2 | 3.8%; 4.0% | 3.4%; 4.0% |

The second and third rows are from runs with different cell counts or instruction sets, so they show only the direction. Empty bands of written rows no longer read their
list, and buffered rows skip the sample of an exact search; those two were timed only in the sum. All together, in µs with changes, three pairs each:

| | `752d0813` | After |
|---|---|---|
| AVX-512 | 147, 158, 153 | 143, 147, 142 |
| AVX2 | 139, 154, 168 | 135, 147, 159 |

Without changes the gain was 0 to 6% and -2 to 9%.

**Wrong guess: that one step rescores the same rows as two.** The first of two steps has hardly more rows than the limit, so its last true score is low, and the second
takes rows beyond the fine margin. Calibration has counted on those: one step lowered the recall of a whole really trained catalog from 0.9574 to 0.9546. With a limit of 1.5 times
the expected hits it costs 0.0003 to 0.0004, so only such sub-queries use it.

## What gains too little

Each variant had its miss tolerance adjusted to an equal recall on 960 queries. Counts are exact, with 497 cells.

| Variant | Pairs of a range and a block | Loaded blocks | Refined | Ranges |
|---|---|---|---|---|
| The product | 1,428 | 508 | 1,779 | 59 |
| Coarse margin 2.0; 2.6 | 1,811; 1,282 | 583; 477 | 1,312; 2,402 | 72; 54 |
| A margin that changes by up to 1.0 between blocks | 1,441 | 510 | 1,742 | 60 |
| Cell cost 800; 3,000 | 1,405; 1,451 | 499; 515 | 1,782; 1,775 | 67; 53 |
| Tail factor 0.9; 1.1 | 1,399; 1,473 | 500; 517 | 1,779 | 64; 55 |
| A row costs 1 plus 4 times its relative position in its list | 1,413 | 457 | 1,785 | 69 |
| A tolerance that grows with a query's rows; it lowers the worst 2% from 0.826 to 0.819 | 1,366 | 500 | 1,767 | 57 |

The last two would save an estimated 2% each. On 6.4M really trained rows the first loads 4% fewer blocks, and the second only lowers the worst queries' recall.

- **A higher threshold for a node.** The coarse threshold is already the predicted k-th score of the catalog.
- **Fewer cells.** The cost estimate charges a range under half of its time, so I expected 497 cells to beat 994. They took 4% and 7% longer here, with changes.
- **Prefetching 384 KB ahead** instead of 96 was 1% to 9% slower.
- **Blocks of similar rows, each with its mean.** In numpy, on an eighth of the cells, a search then skips the blocks whose mean points away from its query:

  | Selection, at a recall of 0.958 | Pairs | Loaded blocks |
  |---|---|---|
  | The plan | 1,399 | 504 |
  | By each block's own factors, without a cost per cell | 1,283 | 406 |
  | Up to 16 blocks are clustered, and have exact means | 928 | 349 |
  | Up to 64, with the error of a coarse code in the means | 1,052 | 384 |

  This is the best lead. It was not built: testing the means takes back an estimated third of the gain, and the recall would depend on the rows per node, which calibration does not know.

The router's plan takes 20 to 25 µs with 994 cells, and is unchanged.
