# Cells for rows that fit no cell

## Problem

200 of 100,000 `trained` rows share an offset and keep their norms. Searches by their ids
[missed the recall target](bug-shifted-rows-of-a-full-build.md). The offset lies mostly in directions of little variance, which
k-means ignores, so the rows stay in all cells. They are 42% of one another's top 100, far above what any cell predicts.

## Options

- **A correction in the search, or a rule for single rows.** The bug's entry lists three that failed. Only 124 of the 200 rows are
  among the 2,000 with the largest Mahalanobis distance.
- **One more k-means centre.** Not tried: in the cells' metric a shifted row is still nearest to its topic's centre.
- **A cell that is a half-space (chosen).** Along its own whitened direction the group is 5.7 standard deviations from the mean, and
  95% of it is above 4.8, where the catalog has about one ordinary row. The assigner takes the highest of some linear functions, so a
  steep one takes a half-space. The format and the search stay unchanged. The decision is per row, so calibration measures the
  index that is served, which the earlier outlier rule did not.

Training whitens its sample, and runs a mean shift from 256 of the most distant points. It fits a two-component normal mixture to
each of the 16 best results. A group gets a cell if it is a separate mode, has 32 points to 2% of the sample, and no cell has a quarter
of it.

## Results

Mean recall of searches by the shifted ids at k = 10 / 100, on three servers. The offset is in standard deviations of all values.

| Metric | Offset | Rows | Before | After |
|---|---|---|---|---|
| `dot` | 0.5 | 200 | 0.986 / 0.982 | the same; no cell |
| `dot` | 0.6 | 200 | 0.948 / 0.947 | 0.980 / 0.972 |
| `dot` | 0.7 | 200 | 0.937 / 0.932 | 0.990 / 0.981 |
| `dot` | 0.7 | 500 | 0.973 / 0.962 | 1.000 / 0.996 |
| `l2` | 0.6 | 200 | 0.932 / 0.929 | 0.986 / 0.976 |
| `l2` | 0.7 | 100 | 0.900 / 0.889 | 0.986 / 0.964 |
| `l2` | 0.7 | 200 | 0.912 / 0.904 | 0.996 / 0.972 |

The scanned share changed by at most 0.6 points, and the recall of ordinary queries by at most 0.002. Without shifted rows no cell
is added.

## What failed

- With `l2`, long ordinary rows took all candidates, and a group at offset 0.56 was missed. Candidates are now scaled to one distance
  from the mean. The table is from before that change.
- A weaker test for a separate mode would find fainter groups, but ordinary `trained` data passes it. The density at the centre
  over that at the boundary is up to 0.83 there, and 0.73 for `l2` at offset 0.53. That case gets no cell, and has 0.948 / 0.950.

## Limits

The group needs 32 rows in the training sample, which has 2 million rows at dimension 128. In a catalog of 45 million that is a group
of about 700. Dimensions above 1,024 are not searched for groups.

Commit da1723b is the last with shards of cells (`--sharding cells`), and with the router's skipping of shards.
