# How ivf divides trained embeddings

This describes release 0.2.0, whose commit 461bbe2 runs the commands. [One search](ivf-search.md) says what has changed.

## Problem

The cells of release 0.1.0 were tuned on `two-tower` data. On trained models it scanned 5% of the rows, and 93% on `als`.
Row counts below are for 1.5M rows and k = 300. They do not depend on the machine.

## A study before the design

In numpy, on 300 queries: spherical k-means, a normal model of each cell's scores, the true threshold, and one
cutoff for all queries at a mean recall of 0.96. "Norm cutoff" stops inside a cell when the rows become too short.

| Cells | Metric of the cells | `trained`, norm cutoff | `trained`, whole cells | `als`, norm cutoff | `als`, whole cells |
|---|---|---|---|---|---|
| 4,096 | Plain | 4.73% | 4.25% | 0.10% | 74% |
| 4,096 | The queries' second moment | 2.77% | 2.81% | 0.11% | 76% |
| 4,096 | The same, rows weighted by their band's hit rate | 2.77% | 2.76% | 0.08% | 83% |
| 1,024 | The same, by its square root | 3.10% | 3.16% | 0.10% | 83% |
| 16,384 | The same | 2.43% | 2.43% | 0.06% | 69% |

- The queries' metric is worth 1.5x on `trained`, and loses on `two-tower` and `item2vec`. Training tries both.
- Shared cells with a norm cutoff reach 0.1% on `als`, against 0.24% for separately clustered norm tiers, and need no
  further centroids. So the bands stayed, but with limits that all cells share, which lets one vector operation rate a
  cell's 16 lists.
- Wrong guess: that the number of cells matters. Sixteen times the cells save a fifth of the rows on `trained`.
- Weighting by hit rate gains 0.02% of the rows, and was dropped.

## Choosing by measurement

Training builds a segment of up to 400,000 sample rows for each candidate, fits the search to it, and prices the counted
work: 0.03 ns per scanned byte, 20 ns plus 0.35 ns per value for a rescored row, and 400 ns per probed cell, from profiles
on Zen 5 virtual machines. A clock would make builds irreproducible. `ivf_benchmark --cells`, `--bits` and `--query-metric`
override each choice.

| Rows scanned with | 153 cells | 306 | 612 | 1,224 | 2,448 | 4,896 |
|---|---|---|---|---|---|---|
| `trained` | 79,785 | 72,577 | 70,813 | 65,727 | | |
| `item2vec` | 99,677 | 104,037 | 105,600 | | | |
| `sift` | 150,798 | 114,387 | 89,472 | 71,113 | 57,630 | 46,824 |
| `two-tower` | 250,774 | 178,178 | 121,991 | 86,425 | 60,177 | 39,238 |

## What failed

- **Splitting a cell by adding one of its points as a centre**, as format 1 did. In 128 dimensions of real data a point is
  farther from its neighbours than they are from any mean, so the new cells stayed empty: 304 cells instead of 612, and one
  of them had nearly all rows. A cell is now cut by a plane through its mean, refined by three rounds of 2-means, and the
  cuts with the highest gain are kept.
- **A plane through a spherical centre** lies outside the points, so `als` ended with one cell. Norm bands alone then
  scanned 4.0% of the rows.
- **Stopping at the first doubling that gains nothing** left `two-tower` at 1,224 cells. Its cost has a second, lower
  minimum near the number of its clusters, so growth continues while the rows fall.
- **Narrow top bands.** They have the highest density of hits, and almost no rows. A `two-tower` query at 45M probed 620
  cells, and took 1,300 us on the running service where format 1 took 140. Each change by itself, on `two-tower`:

  | Change | Cells probed at 1.5M | At 4.8M |
  |---|---|---|
  | Lists ordered by density alone | 920 | 604 |
  | Lists of at least 12 rows on average | 284 | 253 |
  | A new cell's priority is at most its hits over the cost of a probe | 200 | Not measured |

- **Thirty rows of ten times the norm** got their own band, which was then probed in 60% of the cells. The longest 0.2% of the
  rows, or 1,000, now go to the outlier cell if they stand out.
- **Costing one unsharded search** chose 13,408 cells for 45M `trained` rows in one space and 53,626 in another. Every node
  probes every cell, so the second cost 3.8 times the first on 24 nodes, and the capacity gate refused it. A probe is now
  charged once per 8M rows. Trained on 2.5M rows as for 45M, the choice falls from 53,623 cells (370,000 rows in 1,229 cells)
  to 1,676 (964,000 rows in 82), and `two-tower` keeps 26,816. No cluster has run that choice.
