# Ranking tens of thousands of cells

Counts and recalls are exact. Times are from a shared machine with a load average of 80 to 600, where the plan of a `trained` query took 12 to 19 µs.

## Problem

45M `easy` items lie in 20,000 clusters, and need a cell for nearly each. Every node scored every centroid, so training stopped at 3,976 cells,
and a query cost [five times as much](peak-hour-batched.md) as in release 0.3.0.

## Design

- **The centers are one list of product codes.** The rows' scanner finds the best 80 cells, and only those are scored and binned. The threshold
  comes from the first 64, 512 and 4,096 cells, which are in random order. The codes are derived when a quantizer is loaded (50 to 120 ms), so its format is unchanged.
- **The worse half of the ranked cells stands for all others.** If it has 5% of a prediction's hits, or half of the tolerated misses, the hit model
  ranks five times as many, and from a fifth of the cells on, all. Filters, restarts and unusual queries therefore need no rule of their own.
- **The cost estimate** charges the ranking once, and a list that few queries of a batch share at the price of a memory read.
- **Each query counts with the depth that three quarters of its own hits need,** if that is above the common depth.

Release 0.3.0's bit-sliced signs were not rebuilt. They would be a second kernel, and have 1 bit per useful axis of this data where the product codes have 2.7.

## Each change by itself

An eighth of 45M `easy` items at k = 300, planned by the node:
`ivf_benchmark DIRECTORY --float16 --shards 12 --total-items 45000000 --loaded-shards 6`.

| Change | Rows | Cells | Passes | Recall; first percentile |
|---|---|---|---|---|
| 3,976 cells, by the estimate | 65,000 | 270 | | |
| 15,909 cells | 15,328 | 168 | 2.04 | 0.995; 0.89 |
| 31,808 cells, which the new estimate chooses | 6,400 | 97 | 1.00 | 0.997; 0.95 |
| No minimum of rows where it adds no recall | 1,597 | 24 | 1.01 | 0.984; 0.84 |
| Ranking 80 cells first instead of 256, and a new training run | 1,422 | 22 | 1.00 | 0.984; 0.82 |

The last row lowered the plan from 135-153 to 75-106 µs; later runs had 65 to 120. A third of it is the scan of the codes, and a fifth the exact products.
A kernel without per-row tests could shorten the first.

With [one plan](ivf-plan-once.md), two such nodes had a recall of 0.975 and a first percentile of 0.84. The router took 53 µs in one run, and a node 20 to 21 µs in
three, for 1,023 rows in 15 lists. That is 220 µs of search on 8 nodes, without the service. On 1M `sift` rows, 6,000 forced cells keep their recall (0.954; 0.86), but the
plan takes 111 µs. Training chooses 560.

## What failed

- **Wrong guess: that 95% of the hits describe the cost.** At 15,904 cells they need 5,482 rows of the whole catalog. But the queries of clusters without a cell
  set the first percentile, and raised the error of the predicted score so far that every query needed a probe.
- **Growing the ranking from the number of cells found.** A sample's threshold can be so high that a fifth of the requested cells reach it, and a
  query then never ended. The requested number now grows.
- **Stopping the growth at 1% of the rows.** A catalog of 1,500 topics and 300 long rows ended at 744 cells and scanned 20%, against 1.9% with 1,531.
  Half of that came from fitting the cells' spread to hits that were outliers. The growth now continues while a doubling halves the rows.
- **Thinning the tails down to the percentile gate.** With Zipf traffic on separate machines, the first percentile was 0.79, 0.84 and 0.84 at a mean of 0.97. A miss there
  is a whole cell of one query, so calibration's allowance for sampling noise does not apply. The miss that the worst queries may have now falls with the mean miss:
  0.87 instead of 0.82, for 19 lists instead of 16. `trained` items are unchanged, and so is k = 1,000 here, whose mean is at its gate and whose first percentile is 0.80.
