# Product codes and the list-major scan

## Problem

At 45M trained items a query scanned 622,000 rows of sign codes at 1.75 ns each, and refined 37,000 rows at 10 ns. Each query read its
lists alone, so the scan ran at the speed of memory. The main job leaves one node about 55 µs per query for 1/12 of the catalog.

A prototype showed that 4-bit product codes, scanned for many queries at once, are 4 times as cheap. It served only `dot` with 128
dimensions, and shared two factors among the 64 rows of a block, which is wrong for list heads, long rows, short lists and written rows.

## The codes

`src/index/ivf/codes/code_layout.h` has the format. It knows no metric: `l2` is a product with 2q and a bias of −|x|².

| Question | Choice | Alternative |
|---|---|---|
| Factors per row | Three bytes: scale, bias and the weight of the center. The coarse error is then orthogonal to the center and to the row, so one error model holds for tight cells, outliers and searches by id. They cost 16% of a block's bytes and 28 of the kernel's 180 operations. | Two bytes leave an error along the center that depends on the query's distance from the cell. This was derived, not measured. |
| Form of the test | Scale times sum, in 16 bits. A zero row is then harmless. A sum above 111 always matches, because it may have saturated. | Dividing by the scale gives a short row a factor that ruins the range of its block. |
| Error model | Each block stores the measured norms of its two errors. | A constant from training is wrong for rows that the sample lacks. |
| Fine code | 4 bits for each component of the rotated residual. | A step per axis has the same error for whitened queries, and clips the rows of a new topic. |
| Storage | None: encoding takes 0.45 µs per row. | |
| Groups | A quarter of the dimension, split by dynamic programming. | In the prototype, 28 to 40 groups were within 5%. 40 would add 4 bytes per item. |

## What each change gains

The workload is `trained` with 6M rows in 1,024 cells and k = 40, which resembles 1/8 of 45M. With the true threshold, a query has 98
ranges, 1,116 blocks and 2,050 refined rows. The machine is a Zen 5 at 3.1 GHz, and was overloaded by builds: a busy sibling thread makes
everything 1.6 times as slow. So the variants ran in one process, alternating every few hundred microseconds, and each part of the work
counts with its fastest of four runs. That repeats to 1%. The figures are µs per query, for the scan and refining with AVX2.

| Variant | Batch 256 | 32 | 1 |
|---|---|---|---|
| **The product** | **45.3** | **68.5** | **139.5** |
| No prefetch of fine codes | 73.2 | 103.6 | 183.8 |
| No prefetch of blocks | 51.9 | 106.1 | 186.9 |
| One query per unpacking of the codes, not four | 52.9 | 76.8 | 138.4 |
| Refining after each block, not after 128 matches | 49.2 | 80.4 | 150.5 |
| No loops compiled for 128 dimensions | 48.7 | 72.6 | 142.5 |
| Without the two `asm` statements, so that a sum is spilled | 47.4 | 69.1 | 138.9 |
| Ranges not sorted by length | 47.4 | 68.2 | 138.4 |

- AVX-512 takes 15% less at batch 256, and 10% less at 32.
- Without huge pages, batch 32 took 76 instead of 56 µs, in separate and noisier runs.
- The first version took twice as long. Clang did not unroll the loop over the queries at `-O2`, and refining took 85 instructions per row.
  Computing the terms once per matched block, and the test for 8 rows at once, left about 45.
- Refining a range with at most 3 mask bits per block directly: a filter that passes 1% takes 18, 25 and 43 µs instead of 20, 39 and 79.
- Reading a range's mask word after the kernel, in place of skipping empty words before it: 5 to 8% less time with masks, 1% more without.
- Prefetching fine codes 96 rows ahead instead of 64 gains 2%; 32 rows lose 8%. VNNI for the fine products gains 1%.

**A margin that depends on the block.** With one margin for an unbiased estimate and normal scores, a hit saved at the end of a list costs about 50 times as
many refined rows as one at its head. The margin now falls with the sum that a block's rows need, by at most 0.6 either way. At a recall
of 0.948, 2,440 rows are refined instead of 3,020. A first form measured the needed sum in errors and not in deviations of the scores; it
lowered every margin in low dimensions. Shrinking each row's estimate gains the same, but has no lower bound for heavy tails.

**Fine codes that are exact along the row.** On real text of 384 dimensions, 15% of the top-10 hits were underestimated by over two stated
errors, and calibration then scanned every row. A hit is nearly parallel to its query, so a clipped component counts in full. Feeding each
rounding error back along the row, as along the center, left 0.6%; a step 12% larger left 0.1%.

## The roofline

| Stage | Limit | Measured |
|---|---|---|
| Table lookups | 152 vector operations per query and block, at most 4 per cycle: 12.3 ns. The loop alone takes 15.2. | 28 ns with the test of the rows, and the setup of blocks and ranges |
| Refining | One random cache line: 5 ns (`memory_probe`) | 7 ns |
| A lone query | 1,248 bytes per block at 22 GB/s, and the fine codes: 73 µs | 110 to 140 µs |
| Tables | | 0.7 µs per query |

By omitting one stage at a time, 44 µs are 29 for the scan, 3.8 for expanding the matches, 6.8 for the fine products, 2.9 for waiting for
fine codes and 1.7 for the results. An eighth of the scan is the setup of ranges. No instruction stands out in the rest.

## The whole search

`ivf_benchmark --float16 --parts 1 4 12 16 --batch 1 32 128 256 --repetitions 3` on 45M really trained items in 497 cells, with k = 300,
AVX2 and one thread, at commit 43a4a38f. Work and µs are per query and part, and include planning and rescoring. Recall is of 1,000 held-out
queries. The load average was 100 to 160 on 32 virtual CPUs, so most runs had a busy sibling thread; the ranges are those of three runs.

| Parts | Recall, first percentile | Rows; refined; rescored | Batch 1 | 32 | 128 | 256 |
|---|---|---|---|---|---|---|
| 1 | 0.956, 0.85 | 534,945; 26,478; 870 | 1,311 to 1,409 | 1,056 to 1,310 | 898 to 986 | 838 to 959 |
| 4 | 0.956, 0.85 | 134,604; 6,608; 249 | 394 to 463 | 208 to 320 | 176 to 234 | 196 to 258 |
| 12 | 0.959, 0.86 | 45,833; 2,290; 95 | 151 to 176 | 127 to 133 | 113 to 118 | 98 to 115 |
| 16 | 0.960, 0.86 | 34,637; 1,809; 71 | 106 to 145 | 86 to 103 | 74 to 104 | 84 to 88 |

## What lost

| Idea | Result |
|---|---|
| Overlapping groups, encoded by the Viterbi algorithm | In numpy on normal residuals, 7.5% less squared error at the same scan. That is an estimated 4% of a query's time, for twice the encoding time. |
| A saturating addition per group | 4% faster on Zen 5 than adding pairs first. By their port tables, processors that lack AVX-512 should lose. |
| Three or five queries per unpacking | 16.0 and 14.4 ns per block, against 15.2; five need the previous row's additions. |
| Prefetching the queries' tables, a second prefetch into L1, other hints, and a lead of 32 to 256 KB | Within 1%. |
| Prefetching fine codes during the scan | With all of them in the cache, batch 256 gains only 2%, and batch 32 10%. |
| 8 units per deviation in place of 16 | On text, 800 fewer rows per query saturate and are refined. The rounding error doubles. |
| A limit that covers the worst rounding of the weights | The same recall for the same refined rows. |
