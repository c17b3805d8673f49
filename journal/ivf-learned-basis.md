# A learned basis, and the choice of cells without a search

**Problem.** Product codes need axes whose variances are known and unequal. The model of 0.4.0 rotated rows at random, and used the
sample queries' metric only to cluster them. Its training also chose the cell count by calibrating the old search for each candidate.

## Design

- **The basis** whitens the covariance of the sample queries if the model has a prior, and then turns to the rows' principal axes. A row's
  norm, and so its priority, is measured in that space. Above 1,024 dimensions the random rotation stays: a matrix would take 16 million
  multiplications per row and per query.
- **The principal axes are those of the rows, not of the residuals** as in the prototype. They are then known before k-means, and every
  candidate has them. I did not measure what the residuals' axes would gain.
- **k-means, the cell statistics and the codebook weight a row** by 1 / (its priority's rank fraction + 0.02).
- **Segments still store no codes.** A merge transforms, sorts and encodes a row in 1.1 to 1.3 us with AVX2 on a busy machine, so 11 million
  rows take 14 s of one core. Stored codes would have to be split into rows again, since blocks hold the rows of several segments.
- **The cost of a candidate** comes from ranking sample rows by how many deviations they must exceed their cell's mean, and finding the depth
  that holds 95% of the true hits. It needs no codes and no calibration.

## Measurements

Trained items, 6 million as a part of 45 million, k = 300, AVX2, recall 0.958:
`ivf_benchmark DIRECTORY --float16 --total-items 45000000 --cells N --parts 1 --batch 256`. The counts are exact. The machine's load
varied too much between these runs to compare their times.

| Cells | Rows scanned | Lists visited | Rows refined |
|---|---|---|---|
| 512 | 76,234 | 52 | 3,664 |
| 1,024 | 73,246 | 99 | 3,495 |
| 2,048 | 71,762 | 185 | 3,296 |

A list costs as much as 120 rows, and every node scores every cell, so the fewest cells win. The first candidate therefore has 1.4 times the cube
root of the rows: 498 at 45 million. Clustered data grows from there; `sift` reaches 1,280 at 1.5 million.

Estimated rows for 45 million with 512 cells, one change at a time. The estimate's own noise is about 2%, so nothing here gains.

| Change | Rows |
|---|---|
| None | 637,000 |
| Shrinkage of the queries' covariance 0.011 or 0.13, instead of 0.05 | 643,000; 628,000 |
| Three times the k-means points, and 11 rounds instead of 3 | 645,000 |
| Rank offset 0.1 or 0.005, instead of 0.02 | 608,000; 635,000 |
| The prior's threshold times 0.85 or 1.15 | 640,000; 634,000 |
| 256 cells | 675,000 |

Without a prior the same catalog needs 3.8 million rows.

## What failed

- **One cutoff in deviations for all queries** made the estimate jump from 114,000 rows to 3,700 between 304 and 608 cells on real text. A few
  queries with near duplicates set the cutoff for all. A common depth in rows is stable.
- **The matrix product kept 16 AVX2 registers of sums,** and spilled them: it was 12% of a profile in which encoding was 2.7%. With tiles of
  8 registers the two are 12% and 6.4% of a profile with less other work, and a merge went from 2.1 to 1.3 us per row, at different loads.
- **Stopping at 102 cells for 100 topics** left two pairs of topics in one cell each. The scanned rows hardly changed, but the sample queries'
  largest distance from a centroid doubled, so drifted queries counted as ordinary and had a recall of 0.66. The last rounds now split every cell
  that gains 16 times the median.
- **Group cells took 10% of a catalog** whose items have a second structure that its queries lack. The model has one shape for all residuals,
  so it underestimated those cells, and calibration scanned 58%. Preferring a prior whenever it scans fewer rows fixed that catalog (20%), and made
  one of 3 dimensions scan 73%. Limiting all group cells to 2% of the rows gives 6.4%.
- **Outliers in a probe** raised the prediction for all cells: with 300 long rows in 300,000, a query scanned 89%. Without them it scans 5.8%.
- **Small catalogs scan more than before.** The estimate's constant for rescoring hides the gain of a prior and of more cells: 100,000 generated
  rows scan 44%, against 19% in 0.3.0. Comparing priors without that constant gave 31%, but lost the shifted rows of a full build (recall 0.84), so
  it is not kept. Refusing every refresh that scans over half of the rows refused ordinary ones of such catalogs; a quarter of outliers is the limit instead.

## Older stores

`migrate` trains a new quantizer for a full `ivf` version. Its refreshes and upserts get that quantizer and share their unchanged segments;
rebuilding each would train once per upsert, and make a rollout between them a full one. One that then misses the recall gates is rebuilt.

## The fallback to `exact`

The limit was half of the rows, from the older codes. The examples of the manual build 20,000 `easy` items from 200 queries, scanned 56% of
them, and were refused with `--require-index`. `capacity` timed that `ivf` version at 107 to 122 µs per query and the `exact` one at 153 to
200, in one run on a busy machine. The limit is now 65%. The commit that raised those builds above half was not identified; reverting the
bisection of the calibration or the earlier end of the search for the cell count did not change it.
