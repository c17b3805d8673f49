# The exact scan

## Problem

`exact` must return the true top k, with the same bits on every replica, at 330 queries/s per core on
4.8M x 128: about 200 GMAC/s including all overhead. That needs int8 VNNI, whose products are only
estimates. A loop of `vpdpbusd` alone runs at 260 to 375 GMAC/s on our shared Zen 5 cores; the spread
comes from other tenants, and makes single runs useless. Current figures are in
measurements-0.2.0.md.

## Design

1. An integer scan bounds each row's score from both sides. src/index/exact/quantization.h has the
   proof, which includes the float32 rounding of the final score.
2. The (limit + 1)-th best lower bound is the threshold, shared by all of a query's segments. The one
   extra hit makes `truncated` precise.
3. Only the rows whose upper bound still reaches the threshold at the end are rescored in float32.

The following were chosen by estimate, without building the alternative.

- **One scale per 64 rows, with rows sorted by norm.** A scale per row gives bounds about 20% tighter
  on Gaussian data, but needs float arithmetic per row and query in every kernel. With tiles, the
  kernels compare integers, and the whole proof is float64 code in one file. Sorting makes the tile's
  norm a tight stand-in for `l2`'s per-row term, and moves outliers into their own tiles.
- **Centering on a median.** `l2` data 10,000 standard deviations from the origin runs at 283 GMAC/s,
  and data with outliers at 275, against 289 for plain data. A mean would follow the outliers.
- **7-bit queries on AVX2.** `vpmaddubsw` saturates above 2 x 255 x 64. The bounds are wider, and the
  results are the same, because the bounds use the actual rounding error.

## Changes, each against the one before

`exact_benchmark`, 1.2M Gaussian rows, batch 64, in GMAC/s: the median and range of three alternated
runs, at a load average of 2 to 3. The machine was faster during the second series.

| Change | Limit 110 | Limit 300 | Limit 1,000 |
|---|---|---|---|
| First version | 142 (139-192) | 112 (111-138) | 66 (65-76) |
| 1. Scalar query addresses | 186 (176-189) | 139 (138-141) | 74 (73-76) |
| 2. Bisection instead of a heap | 173 (168-189) | 139 (139-154) | 95 (93-118) |
| The same binary, second series | 249 (210-264) | 212 (165-214) | 141 (108-142) |
| 3. A branch per query in the kernel | 283 (272-284) | 223 (208-228) | 132 (101-148) |
| 4. A sampled threshold | 299 (291-300) | 248 (245-254) | 185 (175-193) |

1. Clang vectorized the address arithmetic of four queries, and extracted the addresses in the inner
   loop, on the ports that multiply. The disassembly showed it; splitting the expression ended it.
2. The heap of lower bounds took 9% of the profile's samples at limit 300, against 30% for the
   kernel. The threshold need not be the exact k-th value, so a bisection with vectorized counts finds
   it in batches. The gain is visible only at limit 1,000.
3. Wrong guess: matches seemed too frequent to predict, so the first kernel stored every query's
   products without a branch. In an interleaved test without matches, that ran at 219 GMAC/s, a
   cheaper branchless form at 228, and a branch on the maximum at 251, where `vpdpbusd` alone ran at
   280. The branch loses at limit 1,000, until change 4 makes matches rare.
4. A running threshold admits about k ln(n / k) rows, times the looseness of the bounds. A search of
   every 64th tile gives a score that more than k rows reach, except with probability 3e-5 for a
   random sample. The full scan starts there, and a short result repeats the query without the
   estimate, so the answer never depends on the sample. `lockstep_exact_repeated_searches_total` counts
   the repetitions. Sampling whole segments would be simpler, but fails on shards split by category.

Prefetching, in the same way (load average 4):

| Prefetch | Batch 1 | Batch 8 | Batch 16 | Batch 32 |
|---|---|---|---|---|
| None | 22 | 128 | 201 | 187 |
| The next tile, spread over the scan of this one (chosen) | 21 | 155 | 242 | 268 |
| Two tiles ahead | 22 | 177 | 254 | 265 |
| Two tiles ahead, into L2 | 18 | 139 | 245 | 261 |

The two distances are within each other's range. Unrolling the inner loop, and fewer prefetch
instructions, gained nothing. The portable kernel as plain loops ran at 2.4 GMAC/s; SSE2 intrinsics
gave 15.

## Checks

`measure_exact_scan` (experiments/exact_scan) compares with float64 brute force at k = 300.

- 2,210,075 SIFT descriptors, `l2`: 100 of 100 answers identical in ids, order and score bits, at 641
  queries/s (181 GMAC/s, one run, load average 9).
- 4.8M two-tower items, `dot`: no id missing in 30 queries.

Faiss 1.10 `IndexFlatIP` (generic build, OpenBLAS), alternated with the two-tower runs, answered 52
to 58 queries/s in batches of 1,024, against our 438 to 485 in batches of 128. That build is slower
than the AVX-512 build of Faiss, so the ratio is not the one that the target asks for.

## Remaining distance

- The kernel is about 70% of the search at limit 300. The rest is the conversion of thresholds per
  tile (6%), the candidates, and rescoring.
- At dimension 768 the rate halves. The Cauchy-Schwarz bound grows with the square root of the
  dimension relative to the spread of the scores, so more rows are rescored.
- Where the bounds separate nothing, every row is rescored, 50 times more slowly, in bounded memory.
  Identical vectors were measured; tight clusters far apart, and `dot` far from the origin, should
  approach this. A zero query is the one common case, and takes the lowest ids without a scan.
