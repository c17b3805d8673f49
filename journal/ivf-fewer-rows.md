# Fewer scanned rows on trained embeddings

## Problem

A query of 45M generated `trained` items scans 100,000 rows on each of 8 nodes, the largest cost of the peak hour. No idea below saves more than a tenth:
half of an item's variance is noise of its own, and a hit is mostly a row whose noise agrees with the query.

## Results

Rows per node at a recall of 0.964 in the lists, by the library's planner on 1,500 held-out queries with known hits. Generated rows stand for 45M.

| Change, each added to the row above | Generated | Really trained, 1.5M | Really trained, 6M |
|---|---|---|---|
| 11 or 12 bands | 97,100 | 40,200 | 79,600 |
| All 16 bands | 94,300 | 39,200 | 77,400 |
| The prior's threshold times 0.8 | 88,000 | 39,300 | 77,700 |

The last column's first step also has a higher cost per cell. The lower threshold gains rows only on generated items, where 90,300 rows reached 0.965 and the figure is interpolated. It is kept because it gives
the hits the best mean rank by priority on both kinds: 0.0930 against 0.0953, and 0.0703 against 0.0725 on the real 1.5M. At 0.6, the real 6M need 81,900 rows.
A whole calibrated search of generated rows went from 100,200 rows at a recall of 0.955 to 94,100 at 0.953, together with [one plan](ivf-plan-once.md).

Calibrated searches of held-out queries, as mean; first percentile; rows: really trained 6M 0.952; 0.86; 106,000, and 1.5M 0.953; 0.87; 41,600. `item2vec` has
0.959; 0.88; 33,700, `als` 0.963; 0.88; 3,700, and 1M `sift` 0.957; 0.86; 67,600. The middle three were measured with lists of at least 32 rows in place of 12.

The peak hour had asked for `--recall 0.96`, got 0.964, and scanned 2.0% of the rows where the default scanned 1.8%.

## What gains too little

These are from numpy, on generated rows of the whole catalog with 512 cells and true thresholds. The base scans 785,000 rows.

| Idea | Result |
|---|---|
| A row in two or three cells, also with residuals that are orthogonal as in SOAR | 811,000 to 1,288,000 rows, copies included |
| Knowing each row's product with its centroid | 689,000, but no order of a list can use it: a query near the centroid prefers the inner rows, and a distant one the outer. Bands by the best mixed key gain 3 to 6%, and under 2% on real rows |
| A logistic model of all features of a row | 669,000; 8% on real rows |
| Learned hit rates per list | No gain over the normal model |
| 25 rounds of k-means on twice the points | Under 1% |

And from the library's planner, per node:

| Idea | Result |
|---|---|
| 1,000 and 2,000 cells instead of 497 | 82,500 and 79,600 rows instead of 90,000, in 123 and 210 lists instead of 74 |
| A tolerance that grows with a query's rows | About 4% on generated rows and none on real ones; the first percentile falls from 0.87 to 0.83 |
| A higher cost for the last bands, which few queries of a batch share | 8% fewer blocks read from memory, in 14% more lists |

## Small catalogs

Rescoring is most of their cost, and hid every gain in rows from two decisions that compared costs.

| Change, on 100,000 items | Rows before | After |
|---|---|---|
| Calibration keeps a lower depth that saves 7% of the rows, in place of 4% of the cost (`easy`) | 43,700, at a recall of 0.966 | 38,000, at 0.954 |
| A prior that saves 40% of a large scan is chosen (`trained`) | 20,100 | 11,500 |

More cells do not pay there. On `easy` items, 64, 256 and 1,024 cells scanned 43,700, 27,100 and 20,100 rows in 160-168, 170-244 and 240-284 µs on a
shared machine. The build of 20,000 items that scanned 56% had no faulty commit, as far as I could tell: its choice between 38 and 608 cells is a near tie, which
the sample of queries decides, and 38 cells scan 58% in less time than 608 scan 34%.

Finer bands in small cells raised the error of the predicted score on a catalog with long rows from 4.3 to 7, and its rows by a quarter. Only cells of over 6,000
rows get them.

## Blocked best items

With a query's best 200 items blocked at k = 100, `als` had a mean recall of 0.87 and a first percentile of 0.68; with 1,000, 0.39. The last hit's score was within the
calibrated error of its prediction, so the check accepted lists that were chosen for a third of the depth. But a search sees which candidates it rejects. If they exceed their
uniform share by a tenth of the limit, it now restarts once, as for a filter.

| Blocked, at k = 100 on `als` | 12 | 30 | 200 | 1,000 |
|---|---|---|---|---|
| Before: mean | | 0.948 at 20 | 0.869 | 0.980 |
| After, on one node | 0.951 | 0.964 | 0.976 | 0.991 |
| After, on four | 0.949 | 0.948 | 0.979 | 0.994 |

Exclusions had 0.948 at 200, and now have 0.976. A few blocked items stayed below that count, and cost up to 0.01 of recall, until [the restart became a second pass](ivf-recall-margins.md).
Random directions have a mean of 0.98 on `als` and 0.96 to 0.98 on `trained`, with first percentiles of 0.80 or more, so they needed no change.
