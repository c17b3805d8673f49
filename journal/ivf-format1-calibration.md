# Choosing the effort of an ivf query

This is the index of release 0.1.0. Its training and the experiments named here are in commit e3a6a86.

## Problem

The gates are on the mean, the first percentile and the worst shard, for unseen queries, at any k, from
as few as 1,000 samples. Segments stream through the builder, and a refresh must not reread them.

## Design

- **A model instead of a budget.** The planner predicts each list's density of hits, and scans those
  above a threshold. On 4.8M two-tower rows at k = 300, the best fixed row budget (no margin) scans 5,080
  rows in 137 cells; the model scans 5,300 to 5,600 rows in about 62 cells with the margins. Cells cost as much as
  rows here, and the same model serves filters.
- **Evidence instead of searches.** Per segment and query, the build stores the true best rows with their
  lists and estimates. Calibration then runs the real planner and counts, which takes 6 to 35 CPU
  seconds at any catalog size.
- **No adaptive stop in the node.** A node's own threshold would be more informative, but recall would
  then depend on how the router groups the shards, which calibration cannot know.

## Parameters

The cost is rows scanned plus 3 per probe and shard, at the gates. The base was 21,304.

| Change | Cost |
|---|---|
| Stop at density x miss^g with g = 0, 1, 2 (base), 4 | 19,481; 20,573; 21,304; 22,719 |
| Cubic term of the bell curve 0.03, 0.1 (base), 0.2 | 22,802; 21,304; 20,923 |
| 300, 668 (base), 1,500 candidate cells | 21,636; 21,304; 21,743 |
| Spread factor 0.8, 1 (base), 1.25, 1.6, 2.2 | 21,787; 21,304; 22,322; 25,052; 33,871 |

Wrong guess: that a strong dependence on the predicted miss would be needed for the first percentile.
The worst queries are those that the model gets wrong, so it hardly helps: g = 2 against 0.5 cost 6% more
on SIFT and 1% less at 45M. g is 0.5. The best spread factor does depend on the data (0.65 at 45M, 1.6 on
SIFT, up to 2.5x in cost), so calibration chooses it.

## What failed

- The number of candidate cells changes the model's threshold. Adjusting it during the bisection of the
  tolerance left a final effort that had never been measured. It is now fixed first.
- **Extrapolation in k.** On 200 Gaussian clusters of 1,000 rows, every calibrated k lies in the query's own
  cluster, so the fitted effort is tiny, and k = 2,000 had recall 0.81. Beyond 1,000, and for filters, the
  effort now has a floor; between levels it is the higher neighbour's, not an interpolation.
- **The first percentile at k = 10** was 0.70 on 2,000 unseen queries at dimension 100, with a margin of two
  standard deviations on the number of failing samples. For a small k half as many may now fail.
- **Filters** first reused the density of the unfiltered plans. But a filtered search measures its
  threshold, while a plan fits it to a model with inflated spreads: recall was 0.996 for three times the rows.
  A guessed correction gave 0.98 on two-tower data and **0.90** on SIFT. The filter density is now calibrated
  by itself, from the true thresholds: 0.978 and 0.987.
- A zero query, or a catalog of equal rows, gave an empty plan. Deviations now have a floor that float32 can
  resolve, and an empty plan takes the first cells.

## Open

Filtered queries cost 0.3 to 3 ms against 0.1 ms, because every node plans for itself and looks up many
lists ([interface costs](interface-costs.md)). Tag statistics in the router would let it plan broad, uncorrelated filters once.

## Margins under skewed traffic

The first margins were 6% of the allowed miss for the mean and half of it for the first percentile.
They held on uniform held-out queries (0.959 and 0.85). Through the whole service, under Zipf traffic
with perturbed queries, four samples of about 900 answers came close to the gates, because a few
queries make up much of a sample. The margins are now 16% and 0.9.

| Margins | Served mean | Served first percentile | Service CPU µs per query |
|---|---|---|---|
| 6%, 0.5 | 0.952 to 0.958 | 0.803 to 0.833 | 147 to 165 |
| 16%, 0.9 | 0.960 to 0.962 | 0.853 to 0.873 | 187 to 196 |

The two rows were measured at different times on a shared machine, so the cost of the change alone is
not known; the difference is an upper estimate. A missed recall gate is a broken promise, and the
service still takes less than half of Faiss's CPU time.

## Item vectors outside the projection

The check of estimates against true scores passes when the dropped components only reorder near neighbours. Searches by item
id then had a recall of 0.672 on 300,000 image-like rows that were calibrated with text-like queries. The planner now scans every row and
rescores 1,000 per hit if the item has much of its squared norm outside the projection.

| Limit on that fraction | Result |
|---|---|
| 15% | 0.986 on those rows, but 0.924 on 100,000 rows with about 6% outside |
| **4%** | The second set passes 0.95. By a principal component analysis, 99% of `two-tower` items are below 3.9% at rank 56. |

The cost of such a search was not measured. A rebuild in format 2 avoids it.
