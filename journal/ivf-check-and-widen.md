# Which rows a query scans: one check-and-widen rule

This replaces [the router's plans](ivf-planning.md) and the rounds of [one `ivf` search](ivf-search.md).

## Problem

A [shared pass](ivf-shared-passes.md) needs its lists and its threshold before it starts. The prototype predicted the k-th score by a
regression. On 45M really trained items its first percentile of recall was 0.50, and 1.4% of its answers were short. The old search
observed that score in rounds, and had gained a correction for each failure. Every node now plans for itself.

## Design

- **A hit model per query.** Each cell has a normal distribution, and each band four classes of norms. Cells share 40 bins, so a
  prediction costs the same for any number of cells. It predicts the k-th score, and selects the densest lists until the others hold a
  tolerated fraction of the hits.
- **A floor** lies below that score by the calibrated error of the prediction. Too few hits above it restart the search 16 times
  deeper, so no answer is short.
- **Trust.** A query within the ranges of the samples starts with the calibrated parameters, and ends after one pass if its scores agree
  with the prediction. Otherwise it gets parameters that assume nothing, the model is shifted to its scores, and the search is widened
  until both the model and the hits of its outer rows say that it is complete. A filter starts halfway.
- **A probe** runs only where the prediction is imprecise: for those queries, and where calibration measures an error above 3 times.

**Wrong guess: that trained data needs a probe.** At 45M, 99.8% of the queries have within 2.3 times their predicted hits. The
prototype's regression and its fixed floor were the problem, not prediction itself.

## Results

`ivf_benchmark --float16` at k = 300 and the default target, on 3,000 or 4,000 held-out queries. Each cell has the mean recall and the
first percentile; rows and passes are those of the first column, for all parts together. The 45M figures use 12 of 48 shards, for calibration too.

| Data | Whole | 4 parts | 16 parts | 48 parts | Rows; refined | Shared passes |
|---|---|---|---|---|---|---|
| `trained`, 45M | | 0.956; 0.84 | 0.961; 0.85 | 0.972; 0.87 | 606,000; 22,900 | 1.001 |
| `trained`, 6M | 0.954; 0.86 | 0.955; 0.87 | 0.961; 0.88 | 0.975; 0.91 | 109,000; 7,500 | 1.002 |
| `trained`, 1.5M | 0.954; 0.86 | 0.958; 0.87 | 0.964; 0.89 | 0.976; 0.92 | 42,800; 4,200 | 1.005 |
| `item2vec` | 0.953; 0.86 | 0.959; 0.88 | 0.967; 0.90 | 0.972; 0.92 | 35,800; 3,200 | 1.004 |
| `als` | 0.962; 0.89 | 0.960; 0.88 | 0.959; 0.88 | 0.963; 0.88 | 3,800; 1,100 | Mostly private |
| `sift` | 0.957; 0.85 | 0.956; 0.84 | 0.957; 0.84 | 0.959; 0.85 | 74,800; 2,200 | 1.014, after a probe |
| Text, 384 dimensions | 0.983; 0.86 | 0.984; 0.87 | 0.984; 0.87 | 0.984; 0.88 | 55,900; 2,800 | 0.85, after a probe |
| `easy`, 1.5M | 0.957; 0.83 | 0.960; 0.85 | 0.963; 0.88 | 0.962; 0.88 | 107,000; 1,400 | 1.11 |

Small parts exceed the target, because they scan whole blocks and return more hits than their share. The text needs its mean for its
first percentile. Only the 45M row was measured with the last change of calibration, which bisects its final step.

On 1.5M `trained` items, 200 queries each with shuffled components, negated or averaged in pairs have 0.982, 0.985 and 0.962, for 24,
22 and 1 times the rows. Planning takes 17 of the 122 µs of a twelfth of 45M, by a profile with AVX2 on a machine whose cores were all
shared: 7.5 for the predictions, 3 for the bins and 2 for the centroids.

## Options

Rows are from a simulation with true scores, at a recall of 0.965 in the lists.

| Question | Options | Choice |
|---|---|---|
| How queries share the misses, on 1.5M `trained` | Equal tolerance: 40,800 rows, first percentile 0.90. Equal density of hits: 39,800, 0.81. Equal rows: 55,700, 0.69 | Equal tolerance, which also holds for each class of queries |
| The same on `sift` | Equal tolerance: 100,000. With a tolerance proportional to the rows: 70,000. With at least half the mean rows: 78,000 | The minimum, which no costly query can exploit |
| A better ranking, on 6M `trained` | Base: 89,700. A covariance matrix per cell: 91,400. A mean and spread per band: 94,800. One deviation for all cells: 96,400 | The base |
| The cells' training sample | Uniform: 92,900 rows, and 0.77 to 2.4 times the predicted hits. Weighted by priority: 89,700, and 1.04 to 2.08 | Weighted |
| Distances in place of their squares, for `l2` | 93,000 to 97,000 rows against 100,000, and no gain with the minimum | Not built |
| What calibration varies | The tolerance, or the width of the tails; both scan equally many rows | The tails. A high tolerance fails the rare query of a tight cluster |

These are from the library, each by itself:

| Change | Gain |
|---|---|
| The minimum of rows | `sift`: 122,000 to 71,000 rows |
| Tails up to 4 times as wide, instead of 1.5 | Text of 384 dimensions: 235,000 to 72,000 of 380,000 rows |
| A fine margin of 1.0 instead of 1.8, at equal recall | 13% of the estimated cost at 1.5M `trained` items, 2% at a quarter of 45M |
| A calibrated coarse margin | At 45M, 1.1, 1.4, 1.7 and 2.0 cost 197, 127, 113 and 116; at 1.5M the best is 1.4 |
| Bisecting the tightening for the held-out queries | 5% fewer rows at 45M, where the recall was 0.960 |
| Extrapolating the last Newton step | Two evaluations of the model find the threshold and the floor, within 3% of the count |

## The corrections that remain

Each has a test that fails without it.

| Rule | Without it |
|---|---|
| A query within its nearest cell scans every band of it that can reach the threshold | 0.82 next to product variants. Nothing observed hints at them |
| Three hits where the model predicts none end the trust | 0.9435 by id in small added clusters, against 0.967. Six hits were too many for k = 10 |
| A distant query scans every list in which a residual of any direction can reach its k-th score | Its hits are in the tails of many cells. The old rule scanned everything, also for the sum of two queries |
| Searches by id may miss 0.75 of what the gates allow, and others 0.92 | 0.948 by id within a shifted group |

## What failed

- **Calibrating the share of the outer rows,** so that ordinary queries widen too. A simulation promised 45,000 rows for the text
  instead of 250,000. With wide tails it gained 10% for four times the measurements, so only untrusted searches have that check.
- **A distance relative to the nearest cell's radius.** It told drifted queries from those of a cell with two topics, but their `l2`
  recall fell to 0.82. Training now splits such cells.
- **Judging smoothness by the hit probability.** A rare class that was entirely above the score looked smooth, one extrapolation went
  thousands of deviations down, and 5% of the queries of tight clusters scanned everything.
- **Trusting the fitting queries.** Training has seen them, and at 45M their recall is 0.005 higher than that of others. The held-out
  third now decides, with a margin of 2.5 standard errors.

## Open

- On `easy` data with 16 clusters per cell, 11% of the queries take a second pass.
- A search by id scans 4 to 5 times the rows of a vector query on `trained` data, because its hits are long rows of the wide last bands.
- Calibration measures whole searches. Measuring parts would let them give up their excess recall.

## Hits between the floor and the threshold

An independent check found that excluding a query's best 300 items at k=100 gave single answers a recall of 0.17. The hits were above the
floor, so the check accepted them, but all were below the scan's threshold, where the coarse codes lose rows. One run each of 120 queries on
120,000 `trained` items:

| Change | Lowest mean; lowest answer, with up to 10 x k exclusions |
|---|---|
| Only lowering the trust of requests with exclusions, which was the first guess | 0.916; 0.17 |
| No gap between the floor and the threshold for such requests | 0.954; 0.80 |

Blocked and deleted items are not known from the request. A search therefore also restarts without the gap if under a fifth of its hits reach
the threshold: with the best 200 blocked, the mean rose from 0.881 to 0.948 and the lowest from 0.25 to 0.83, on 40 queries. Ordinary queries
still take 1.01 passes. Excluded string ids were removed by the router from a longer answer, whose last hits have a recall of 0.93. They now go
to the nodes in the first pass, which gives 0.954 or more.
