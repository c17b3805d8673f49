# Hits below the scores that calibration has measured

**Problem.** With tight topics and a seventh of the rows scattered, [a category filter had a first percentile of 0.6 to 0.77](bug-filter-hides-missing-hits.md).
An ordinary query has its hits within 1 deviation of its own cell's mean, so calibration never measures the cells' tails. Without that cell, the hits are the rows
with the largest residuals, 3 or more deviations out, in any cell. Ten hits are too few to reveal them in the outer lists.

**Rule.** A search with a filter or with rejected best rows compares its last hit with the k-th score that the model predicts for the whole catalog. If that is over
3 deviations higher, the query is unusual, and its misses are predicted with tails that are `max_residual_ratio` / 1.2 times as wide. Training already stores that
ratio, so existing versions need no new build. It is 2.3 on these catalogs and 1.4 on generated `trained` items. The reference is the whole catalog, because a node
with assigned shards may lack the query's topic.

## Options

Mean, first percentile and cost in thousands of scanned rows, for 400 queries at k = 10 on three nodes. *Topics* has 300,000 rows in 500 topics, and `trained` has
600,000 generated rows. Costs vary by about 10% between runs.

| When the tails are widened | Topics: category of 10% | Category of 2% | Plain | `trained`: random 10% |
|---|---|---|---|---|
| Never | 0.945; 0.7; 106 | 0.944; 0.6; 175 | 13 | 94 |
| The last hit is a deviation below the search's own prediction | 0.951; 0.7; 123 | 0.946; 0.6; 192 | 12 | 95 |
| The query is unusual | 0.985; 0.8; 274 | 0.958; 0.7; 225 | 18 | 102 |
| That, or it selects 4 times the typical rows | 0.999; 1.0; 259 | 0.998; 0.9; 289 | 17 | 132 |
| It is unusual or has a filter | 1.000; 1.0; 281 | 0.998; 0.9; 308 | 18 | 197 |
| **The last hit is 3 deviations below the catalog's k-th score** | 1.000; 1.0; 274 | 0.999; 1.0; 294 | 12 | 101 |

The search's own prediction fails because the probe has already shifted it to the low scores. At 2 deviations, a random filter of 2% on `trained` costs 254 in place of 174.

## Cost

Plain queries pay nothing. A filtered one pays a second ranking of the cells. On `trained`, filters of 2 to 50%, random or by category, scan as much as before. On
separate topics, a filter that leaves under k rows of the query's topic scans most of the catalog. That includes a random filter of 2%, which cost 61 for 0.998 and now
costs 270. With assigned shards, random filters cost up to 1.6 times as much. Blocks without a passing row count in these figures, but the scan skips their codes.
