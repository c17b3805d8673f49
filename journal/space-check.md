# Verifying a space label

## Problem

A refresh from a new model under the old label would merge scores of two spaces, with valid
checksums and no error anywhere. The check has to accept items that really changed and noise from
another inference run, and it must not download 23 GB.

## The measure

Each cell is the median cosine of 256 pairs, then the displacement ratio: the median distance that
an item moved, over the median distance between different items. The last column is two-tower data
plus a constant, like the output of a text encoder.

```sh
/usr/bin/python3 experiments/space_check/compare_measures.py two_tower/vectors.npy sift/vectors.npy
```

| Case | Two-tower | SIFT | Large mean |
|---|---|---|---|
| Same space: stored as float16 | 1.00 / 0.00 | 1.00 / 0.00 | 1.00 / 0.00 |
| Same space: 10% noise | 1.00 / 0.07 | 1.00 / 0.07 | 1.00 / 0.07 |
| Same space: 30% noise | 0.96 / 0.21 | 0.98 / 0.21 | 1.00 / 0.21 |
| Same space: 30% of items replaced | 1.00 / 0.00 | 1.00 / 0.00 | 1.00 / 0.00 |
| Other space: rotated | -0.06 / 1.03 | -0.07 / 1.40 | -0.01 / 3.19 |
| Other space: rotated about the mean | -0.05 / 1.02 | 0.43 / 1.01 | 0.90 / 1.01 |
| Other space: scaled by 2 | 1.00 / 0.71 | 1.00 / 0.96 | 1.00 / 2.25 |
| Other space: ids shuffled | -0.03 / 1.02 | 0.45 / 1.00 | 0.90 / 1.02 |

The cosine misses a change of scale, which reorders a `dot` merge, and puts unrelated vectors at 0.90
when they share a mean, against 0.96 for noise in the same space. The ratio is at most 0.21 in the
same space and at least 0.71 in another on all three data sets. The limit is 1/3. A fine-tuned model
that moves items by less than that passes; no sample can tell it from noise.

## What is stored

Each segment has two small blobs: its sorted ids (7.5 MB at 937,500 rows) and a fingerprint, the
vectors of the 256 ids with the lowest hash (133 kB). A 6-shard refresh of 45M reads 360 MB of ids
to prove that no id is in two shards, and 0.8 MB of fingerprints, instead of 23.5 GiB of segments.
Because both versions sample by the same hash, their samples overlap as their ids do, also across
different shard counts. The sampling hash differs from the shard hash.

## Where fingerprints alone fail

If a refresh keeps 20 of a shard's 30,000 ids, the two samples probably share none, and the builder
would demand `--trust-space` although evidence exists. The builder knows the exact common ids, so
with fewer than 36 of them in the fingerprint it reads the base's segment for that shard.

The controller has only fingerprints. A test first expected it to catch a mislabelled version of 2
items against an active version of 3,000, and it did not: neither id was sampled. With 48 shards it
needs 9 of 12,288 sampled ids in common, an overlap of about 0.1%. Reading segments in the
controller to close that gap would take 520 MB per shard, so the gap is documented instead.
