# How vectors are stored

## Problem

Float32 vectors are 512 of a row's 610 to 675 bytes, and a rescored row is 8 cache lines.

## Options

`experiments/ivf/eight_bit_storage.py`: an exact search of the rounded vectors against the float32 top 300, for 200 queries on 1.5M rows.

| Storage | Bytes | `trained`: mean, worst query | `als` | `two-tower` |
|---|---|---|---|---|
| float16 | 256 | 0.9998, 0.997 | 0.9999, 0.997 | 0.9997, 0.997 |
| int8 with a scale per row | 132 | 0.9898, 0.977 | 0.9959, 0.990 | 0.9951, 0.983 |

Float16 is offered. Int8 is not: on `trained` it loses a fifth of the miss that a target of 0.95 allows, and calibration, which sees only
stored values, could not tell. Making up for it means a target of 0.96, and the step from 0.952 to 0.962 scanned 16% more rows
(67,504 to 78,477), which costs more than the smaller rescoring saves.

The type belongs to a segment and not to the version, so that the default can use float16 wherever that is lossless, as for `sift`.

## Underflow

With values near 1e-25 every `dot` score is 0 in float32, and an answer is ordered by score and then by id, so no answer can be right.
Such catalogs and queries are refused. The test for a catalog is on the median norm, because a trained model may have a few
vanishing rows.
