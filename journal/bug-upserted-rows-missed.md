# `ivf` missed upserted rows

Testers of upserts saw the recall collapse for rows that are longer than the base's under `dot`, for averaged vectors under `l2`,
and for searches by the id of an added item. The gates accepted each of these upserts.

## Cause

A search skips the lists for which the quantizer's model predicts few hits. An upsert put a row in the outlier cell, which every
search scans, only if its priority or the length of its residual was unusual. A row can pass both tests and still score far above
the prediction for its list:

- With a prior, the priority of a row with a negative bias saturates as its norm grows.
- The residual of an averaged vector has an ordinary length, but points towards every query.
- The rows of a new, tight cluster fall in several cells. The first of them raise the k-th score so far that the model predicts no
  hit anywhere else.

Nothing measured an upsert, or a refresh that writes deltas.

## Fix

Every build that writes deltas now measures its rows (`outlier_detection.cc`). For up to 600 sample queries and 600 of the rows'
own vectors, at each calibrated k, it finds the true hits among these rows and counts those outside the lists that the calibrated
parameters select. If the mean or the first percentile fails, the missed rows become outliers. If they are over a tenth of the
rows, or held-out queries still fail, all rows do. Merges keep a row in the outlier cell. The newest small deltas are measured
along with a small upsert, and rewritten if they fail, because a cluster can arrive a few rows at a time.

A refresh measures its new ids in the same way, and keeps the outliers of the shards that it replaces. For that it reads those shards,
unless its base is a full build. Its calibration alone had left averaged rows at a recall of 0.88 by id, while scanning 71% of the catalog.

The measurement reads no base segment, so it takes the catalog's k-th score and the lists from the model, as a router does. The
tests check the result on the real search. Recall at k = 10 on 100,000 generated `trained` items of dimension 64 and four nodes,
after adding 2,000 rows:

| Added rows | Queries | Before | After |
|---|---|---|---|
| `dot`, norms times 1.25 | By added id | 0.897 | 0.999 |
| `dot`, norms times 4 | Vectors; by added id | 0.945; 0.525 | 0.995; 1.000 |
| `l2`, means of 5 items | Vectors; by added id | 0.930; 0.289 | 0.982; 1.000 |
| `dot`, 20 new clusters | By added id | 0.715 | 1.000 |

## Cost and limits

Every search scans such rows until the next full build, and with cell sharding their shards may no longer be skipped. Of upserts
of 2% and 20% ordinary rows, at most 0.06% became outliers on six catalogs. The measurement is a sample: rows that no sample
query finds and that are under 1% of an upsert can escape it. Deltas of earlier releases stay as they are.

## What failed

- **Scanning all deltas whole** was rejected unbuilt. Merged rows would have to stay so too, and a day of hourly 2% upserts would make
  a query scan about 40% of the catalog.
- **A gate on the mean alone** passed an upsert of which a tenth was new clusters (recall 0.81 by their ids).
- **The model's lists at a k-th score that it deems impossible** are more than a search scans (0.53 in the same case). Only one cell
  now counts as scanned then.
- **Leaving earlier deltas as they were** gave 0.943 for clusters that 20 small upserts had accumulated.

Tests: `tests/test_upsert_recall.py`.
