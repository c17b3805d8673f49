# Recall for every kind of request

This describes release 0.2.0, whose commit 461bbe2 runs the commands. [One search](ivf-search.md) says what has changed.

## Problem

Release 0.1.0 reported a recall of 0.96 and delivered 0.19 for a filter of unusual rows, and 0.24 to 0.60 by item id. It dropped
the components that the sample queries did not use, and fitted a fixed amount of work to those queries.

## Options for ending a search

| Rule | Why not, or result |
|---|---|
| A fixed number of rows or probes | It is what failed. |
| Scan the lists within z deviations of the threshold | The cheapest on average (3.1% of `trained` at 1,024 cells, with a first percentile of 0.80), but when all lists are alike it stops at once. By arithmetic, recall is then 0.29. |
| Stop when the last doubling of the rows found few hits | Needs no model, but a sub-query for 14 hits has too few to count. Not built. |
| **Stop when the unscanned lists are predicted to hold a fraction of the hits** | 4.0%, with a first percentile of 0.86 to 0.90. It costs more because it gives hard queries the same recall as easy ones, and that is what makes it hold for filters. |

The node therefore plans, and not the router. That costs a ranking of the cells per sub-query instead of per query.

## Corrections of the model

Rows scanned at the gates, with the prediction multiplied by (hits found / hits predicted in the scanned lists)^g.

| Data | g = 0 | g = 0.5 | g = 1 |
|---|---|---|---|
| `trained` | 64,714 | 61,125 | 59,785 |
| `sift` | 73,427 | 66,386 | 57,694 |
| `item2vec` | 120,684 | 118,507 | 117,151 |

- With g = 1, excluding the best 45% of a catalog gave a recall of 0.51: few hits in the scanned lists said nothing about the
  others. The correction is now at least 0.35.
- That bound made `sift` overshoot (recall 0.984, 126,879 rows), because its scores have much thinner tails than the model.
  Calibration now also fits a factor on the deviations (0.72 there): 57,099 rows.
- The spread of a query's scores comes from its products with one stored residual per ranked cell. Searches by item id and drifted
  queries differ from the samples mostly in that.
- On `item2vec`, filters that pass 1% had a recall of 0.935 if random and 0.911 if correlated. Below 20%, the tolerance
  therefore falls with the passing fraction to the power 0.6: 0.979 and 0.974, for 1.7 and 1.4 times the rows. At 10% it costs 13 to 20% more rows.
- Filters get 0.8 times the tolerance of the strictest measured level. With 0.7, on `trained`, 15 filters had a mean recall of 0.967 to 1, and
  the lowest first percentile, of 100 queries, was 0.79.

## Rescoring

A row is rescored if its estimate plus 1.7 standard errors reaches the threshold, which is the k-th best estimate less 0.3 errors.
The best of many noisy estimates are too high when rows differ by less than their errors, as with cold-start items. The true scores
show that, and the search is then repeated from the true threshold.

## What failed

- **Lists as a prefix of a cell.** Where scores are negative the shortest rows are the best, so selecting them selected whole
  cells, and 2% of the `trained` queries scanned everything. Each band is now selected by itself.
- **Trusting a given minimum score in the first round** returned nothing when the model predicted few hits above it.
- **Fitting the spread factor to any gain.** Where a query's cluster holds all hits, every factor fits, and it drifted to a low one. Excluding
  that cluster then gave a recall of 0.72. The factor now moves only for a gain of 7% per step, and a search that lacks its
  neighbourhood gets no downward correction.
- **Correcting only the number of hits.** An upsert's new clusters sit 4 to 5 deviations above the mean of coarse cells, where no
  factor helps, and queries in them had a recall of 0.83. Doubling the spread still missed rows. A search that finds three times the
  predicted hits now also scans the 8 nearest cells.
- **A residual limit of at least 1.6 for outliers.** On `trained` data a residual is already 0.7 of a unit vector, so no row could
  exceed it. An upsert of 1% rows from other directions had residual ratios of 1.29 to 1.61, against 1.23 for the base's 99.8th
  percentile, stayed in ordinary cells, and took the recall at k = 100 from 0.96 to 0.61-0.67. A second test on the residual's length in
  the queries' metric reached only 0.71-0.76, because those ratios overlap. Now the least limit is 1.2, and a segment with over 0.4%
  outliers lowers its own limit by up to a sixth, which gives 0.98. On 150,000 rows of `als`, `item2vec`, `sift`, `trained` and `two-tower`,
  0 to 0.1% of the rows exceed 1.1 times that percentile, and held-out rows no more than trained ones.
- **Calibrating a fifth of a catalog at the full k** fitted the work of a search five times as deep. k is now scaled.
- **Stored evidence**, from which format 1 calibrated without searching, cannot describe a search that depends on what it finds.
  Calibration now reads up to 3 GiB of segments.

## Queries unlike the samples

Calibration had only been checked on queries like its own. Others showed that its gains come from the model's errors on the samples: a
tolerance of up to 0.12, and a spread factor of 0.85. Mean recall at k = 300, of 100 or 200 queries on 1.5M rows:

| Queries | Data | Before | With the spread factor at 1 | And a check of each round | Now |
|---|---|---|---|---|---|
| Negated | `item2vec` | 0.49 | 0.50 | 0.93 | 0.97 |
| Components shuffled | `item2vec` | 0.87 | 0.91 | 0.91 | 0.98 |
| Components shuffled | `sift` | 0.89, first percentile 0.12 | 0.96 | 0.96 | 0.99 |
| Components shuffled | `two-tower` | 0.91 | 0.92 | 0.91 | 0.98 |

- The hits of a negated query are the rows farthest from their centroids, whose tail is far heavier than a normal one. The last round then
  finds many times the hits predicted for it, and the search now extrapolates that excess.
- Applied to every query, that check raised the rows of `sift` from 48,000 to 72,000 and those of `item2vec` from 114,000 to 136,000 at the same gates. So only an unusual query has it.
- A query is unusual if its best centroid scores below that of 99.6% of the samples. It also gets a tolerance of half the allowed miss, a
  wider coarse margin and 8 times the ranked cells: ranking all cells of `two-tower` alone gave 0.94 instead of 0.91.
- The mean of two `item2vec` queries is not unusual by that test, and has a recall of 0.937.

## Margins

The sample must miss at most 0.88 of what the gates allow, plus two standard errors, and have half the allowed share of bad queries.
Under Zipf traffic a few queries make up much of the mean ([format 1](ivf-format1-calibration.md) has that measurement).
