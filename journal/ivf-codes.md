# Two codes per `ivf` row

This describes release 0.2.0, whose commit 461bbe2 runs the commands. [One search](ivf-search.md) says what has changed.

## Problem

With one 4-bit code per row, a query of 1.5M `trained` rows read 5 MB, and the scan took 57% of a loaded server's time at 15 GB/s.
A filter that passes 10% read nearly every block of its lists, and cost 3.8 to 4.7 times a plain query. Two-bit codes alone left
1,750 rows to rescore instead of 545, which cost what they saved ([layout](ivf-layout.md)).

On a loaded machine, a cache line cost 4.7 ns in a sequential read, a scattered row of 72 bytes 14 ns, and a vector of 512 bytes 60 ns.

## A study before the design

In numpy, on 500,000 rows in 300 cells: the share of the scanned rows that must be refined to keep 99.7% of the hits, given the true
threshold. The components are those in which residuals and queries are both uncorrelated, ordered by their variance in the scores.

| Coarse code | Bytes | `trained` | `item2vec` |
|---|---|---|---|
| 128 components of 1 bit | 16 | 5.3% | 11.3% |
| 64 of 2 bits | 16 | 6.5% | 14.2% |
| 32 of 2 bits and 64 of 1 | 16 | 4.5% | 9.3% |
| 96 of 2 bits | 24 | 2.3% | 4.4% |
| 64 of 2 bits and 64 of 1 | 24 | 2.1% | 4.3% |
| 128 of 2 bits | 32 | 1.3% | 2.5% |

Mixed widths gain too little for a second kernel. Storing each row's true error would save a further 8 to 30% of these rows, and
costs bytes in the scan. The real search refines two to three times these shares, because its lists are denser in hits and its
threshold rises as it goes.

## Choices

| Question | Choice |
|---|---|
| Layout of the fine codes | Row by row. A refined or filtered row then takes 2 cache lines, and not the 18 of its block. A row of exactly one line would cost 10 ns instead of 14, but has no room for its scale and bias. |
| The coarse error | Measured on each query's first refined rows. A stored covariance would not see the rows that a filter or a refresh selects. |
| The margin | 2.7 standard errors, plus 3 times the dropped variance, plus what calibration finds necessary. |
| The number of components | The fewest estimated bytes. Refined rows per hit were 11, 19 and 40 on `trained` at 128, 96 and 64 components, to which `EstimateReadBytes` is fitted. |
| A long blocklist | A lazily filled mask from 30% of the catalog. With 90% of 400,000 items blocked, node time per query fell from 3,435 to 1,310 µs, and the p99 from 88 to 23 ms. |
| Planning | One record per cell, in 3 adjacent cache lines instead of about 10, and a projection for the cells' codes. |

## What each change gains

`ivf_benchmark` on 1.5M rows, in CPU µs per query: the median and range of four runs. The programs ran in alternating slices of 0.2 s on an idle machine,
because runs one after the other varied by more than the differences. "One code" is commit `0eafc83`.

| Data | One code | Two codes | Fine codes only (`--no-coarse-codes`) |
|---|---|---|---|
| `trained` | 389 (319 to 412) | 284 (251 to 304) | 554 (514 to 617) |
| `item2vec` | 377 (329 to 451) | 366 (335 to 427) | |
| `sift` | 349 (329 to 355) | 296 (286 to 300) | |
| `two-tower` | 306 (280 to 324) | 270 (264 to 285) | |

A plain query gains 1.0 to 1.4x, less than the halved bytes suggest: refining and its bookkeeping take back much of it. `item2vec` already had 2-bit codes.
One after the other, `two-tower` even measured 255 against 217 for one code. The larger gain is for filters: those that pass 10% of `trained` fell from 3.8 and 4.7
times a plain query to 1.3 and 1.6, on different machines.

On `trained`, one after the other, with the median of three runs:

| Case | Rows scanned | Refined | Time |
|---|---|---|---|
| Default: 128 coarse components | 65,909 | 2,993 | 279 |
| `--coarse-dimension 96` | 73,678 | 6,246 | 257 |
| `--coarse-dimension 64` | 70,668 | 17,598 | 307 |
| `--no-merge` | 65,875 | 3,308 | 458 |
| `--share-reads`, batches of 16 and 64 | 65,909 | 2,993 | 338, 297 |

With one code, the whole service took 1.62, 1.06, 1.78, 1.40 and 1.24 times Faiss's time on `trained` at 1.5M and 4.8M, `item2vec`, `sift` and `two-tower`, on other machines.

## What failed

- **Sharing reads in a batch**, again. Each query keeps 10,000 to 17,000 pending rows, and those of a batch leave the cache. In interleaved
  runs on a loaded machine, a query took 275 µs alone, 314 in a batch of 16 and 347 in one of 64; with Zipf queries, 265 and 303 at 16. Queries are
  now searched one at a time. `ivf_benchmark --share-reads` runs the other design.
- **Scanning the best list first** changed nothing (275 µs either way), because a round's lists are about equally dense.
- **Wrong guess: that the errors are normal.** The dropped components of `trained` cluster, so whole groups of hits are missed together. At 96
  components and 2.9 standard errors, the coarse codes lost over 1% of the hits, which cost 25% more rows, and k = 30 scanned 34% of the catalog to meet
  its first percentile. Dropped variance now counts twice in the choice, and calibration fits the margin.
- **Spending less on hard queries** (a tolerance that grows with the rows scanned) saved 3 to 5% of the rows on `trained` and nothing on
  `two-tower`, where the first percentile binds.
- **Adding cells at any cost while a query scans over 20% of the rows.** A 512-dimensional catalog of 300,000 rows got 8,704 cells, and cost 4,101 µs on the
  service. With the limit at 35% it gets 68, and costs 952.
- **Measuring the coarse error on whatever came first.** Sixteen rows, or 512 equal ones, left the others no margin, and lost 2.5 and 4.5% of the hits.
- **Fewer samples for the spread** (48 instead of 128) raised the rows of `two-tower` by 14%.

## The price

A row has 92 to 108 bytes of codes instead of 40 to 72, in its segment and again in the merged lists.

## Next

1. Store a row in a second list too. Every other idea above leaves the scanned rows unchanged, and they are what remains.
2. Rate 16 cells per vector where a cell has one band, and drop cells without hits after the first round. Planning is 23% of a
   search of `sift` and 38% of one of `two-tower`, and most of a filtered one.
3. Free a segment's own codes while merged lists hold them.
