# How ivf divides the catalog

This is the index of release 0.1.0. Its training and the experiments named here are in commit e3a6a86.

## Problem

The search is bound by random memory reads, and hash sharding makes them short: at 4.8M rows, a probed
cell contributes one or two rows per shard. Both the rows and the cells that a query touches must be
few, at mean recall 0.95 and a first percentile of 0.80. All figures are for 4.8M two-tower rows and
k = 300 unless stated.

## The partitioning

`build/release/compare_ivf_designs` ranks lists by the product of their mean with the query, and finds
the smallest fixed row budget that meets both gates on 2,000 queries, with no margin.

| Partitioning | Cells | Rows scanned | Cells probed | Mean | First percentile |
|---|---|---|---|---|---|
| Plain k-means | 26,289 | 24,184 | 170 | 0.956 | 0.800 |
| Spherical | 26,289 | 38,883 | 220 | 0.968 | 0.807 |
| Spherical, spilled to a second cell | 26,289 | 49,307 | 147 | 0.963 | 0.807 |
| **Spherical, 8 norm bands** | 26,289 | **5,080** | 137 | 0.954 | 0.800 |
| Spherical, spilled, 8 norm bands | 26,289 | 7,838 | 122 | 0.955 | 0.800 |
| Spherical, 8 norm bands | 6,572 | 336,469 | 787 | 0.974 | 0.807 |
| Spherical, 8 norm bands | 13,145 | 96,650 | 646 | 0.973 | 0.800 |
| Spherical, 8 norm bands | 52,338 | 4,426 | 191 | 0.953 | 0.800 |

- Norm bands alone are worth 7.7x. They cost no centroids, and a cell's bands are adjacent, so a probe
  is still one range of rows.
- Wrong guess: that spherical cells alone would beat plain ones. They do not, once the cells are fine
  enough to separate the clusters.
- Spilling doubles the codes and scans more rows. The second cell was chosen crudely (the nearest after
  subtracting 0.6 of the first centroid), so a better rule might break even.
- The cell count is a cliff, not a slope. Below the number of clusters, the queries of merged clusters
  decide the first percentile.

## Training

From here on the cost is that of the product's planner: rows scanned plus 3 per probe and shard, at
the calibrated effort. Each line changes one thing.

| Change | Cost before | Cost after |
|---|---|---|
| Random seeds and 10 Lloyd iterations, to growth from a quarter of the cells by splitting (21,908 cells) | 35,030 | 25,625 |
| 21,908 cells to 15,336 | 25,625 | 47,178 |
| Split by the sum of distances to the 8th power instead of the 4th (26,290 cells) | 21,304 | 19,714 |
| Seed with the most distant point instead of the 90th percentile | 19,714 | 20,091 |
| 70 training rows per cell instead of 40, and a lower minimum cell size (1.8x the training time) | 19,714 | 18,683 |
| No whitening by the queries' second moment | 19,714 | **15,006** |

The first two lines were measured before a flaw in the calibration's search was fixed, and overstate
their costs by up to a quarter.

The largest surprise was the last line. Multiplying the items by the square root of the queries' second
moment is the optimal reduced-rank approximation of the scores, and it was in the first design. But it
concentrates the variance in fewer directions, where clusters overlap more. The inverse (exponent -0.25)
gave 15,902 against 15,433 for none. Queries now only decide which components are kept.

## The cell count follows the data

A count of 12 times the square root of the row count happens to suit 4.8M rows of this generator. To
avoid depending on that, training adds 26% more cells per round and watches the leave-one-out error:

| Data | Error ratio of successive rounds |
|---|---|
| Two-tower, 4.8M, from 19,700 cells | 0.926, 0.948, 0.967, 0.983, 0.992 |
| Two-tower, 1M, from 9,000 cells | 0.923, 0.917, 0.916, 0.921, 0.937 |
| SIFT, 2.2M | 0.991, 0.990, 0.988, 0.986, 0.987 |

Growth continues while the ratio is below 0.94, and stops when such a run ends. At 45M rows that gives
26,990 cells instead of 56,856: the same 2,800 rows scanned, and planning fell from 63 to 77 us to 23 to
38 us (separate runs on a loaded machine). At 1M rows, growing from 12,000 to 28,588 cells halved the rows but not the time (151 against
157 us), because each probe has its own cost. So growth stops at 96 rows per cell.

Assignment compares every row with every centroid, in 8-bit VNNI arithmetic on the projection. For 45M
rows, generating, assigning and encoding took 756 CPU seconds, so a hierarchy was not needed.
