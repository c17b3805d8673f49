# Calibration on the whole catalog

**Problem.** Calibration searched up to 3 GiB of the shards and scaled k by their share. Each correction of that sample
([the margins](ivf-recall-margins.md#calibration-on-a-sample-of-the-shards)) fixed one bias, and none could fix shards that differ:
with assigned hot shards, a build printed 0.963 and served 0.819 ([the bug](bug-sampled-calibration.md)).

A fit takes about 70 measurements of real searches. They need the codes of every row, and the vectors of the rescored ones.

| Option | Outcome |
|---|---|
| Stream all segments for each measurement | Not built: 70 encodings of the catalog |
| Fit on a sample, and verify on groups of shards | Not built. A small group's lists are shorter than a block, which raises their recall, so the result would depend on the memory limit |
| Map a temporary copy of all segments | Not built: the catalog's size on disk, and random reads of it once memory is short |
| Replay recorded codes of the true hits | Not built: a second model of the scan, which cannot count refined rows |
| **All codes, and recorded scores in place of the vectors** | The real search runs on the real lists. The codes are a sixth of float32 vectors |

## Design

- `StreamedCatalog` keeps the ids and cells of all segments. If the vectors fit in half of `--memory-limit` it keeps them too, and nothing below applies.
- A segment's rows are ordered by cell, so the merge reads one range of each segment per step, and writes the lists of a node that holds everything.
- An exact search streams the rows past all queries, and keeps the best 2,000 of each. A rescored row takes its recorded score. Any other takes its fine
  estimate, capped below the recorded ones, so it never counts as a true hit.
- Codes beyond half of the limit are in an unlinked temporary file.
- A refresh's check of its new rows took the k-th scores from the same sample, and now takes them from the exact search.

The sample's scaled k, its lowered percentile, its second mean, its exact bands and the minimum planned k are deleted.

I expected every segment to have checksums of its vector blocks, but only those with tags or attributes do. The first version therefore read all vectors
of a shard for each range. Such a segment is now read once more at the start, to compute them.

## Cost

6.6 million `trained` items of dimension 128 in float32 (3.2 GiB) with 3,000 queries, one run each on 23 shared cores at a load average of 60 to 95. The
sample was half of this catalog.

| | CPU seconds | Seconds | Peak GiB | Recall; scanned |
|---|---|---|---|---|
| Build, sampled | 185 | 34 | 5.2 | 0.956; 2.86% |
| Build | 232 | 38 | 5.2 | 0.956; 2.88% |
| Build, `--memory-limit 1GiB` | 259 | 56 | 5.2 | 0.956; 2.88% |
| Refresh of one shard, sampled | 70 | 8 | 2.7 | 0.956; 2.94% |
| Refresh | 71 | 8 | 4.3 | 0.956; 2.92% |
| Refresh, `--memory-limit 2GiB` | 87 | 16 | 1.4 | 0.956; 2.92% |
| Refresh, `--memory-limit 256MiB` | 89 | 34 | 1.2, of which 0.5 is the cached temporary file | 0.956; 2.92% |

A build reaches its peak before it calibrates. The sample's cost was constant above 3 GiB, and this one grows with the catalog.

## 45 million items from an object store

The peak hour's `--step=publish` took 636 and 502 s for its two versions, on hosts of 8 cores that read about 100 MB/s from MinIO. The host was 87% idle. The merge
read all 11.5 GB, and the exact search read them again, in requests of 4 MB to one segment at a time.

The exact search now runs on the ranges that the merge has read, so there is one pass. A search without a merge, as in a refresh's check, reads from 16 segments at once.
One refresh of that catalog then calibrated in 146 s. That is no exact comparison: it had the store to itself, and a refresh keeps its base's parameters.
`StreamedCatalogTest.ReadsTheVectorsOnceForTheListsAndTheHits` counts the bytes.

## Served recall

The streamed build, which printed a mean of 0.956 at k = 300, with 600 other queries. Mean and first percentile:

| Nodes | k = 10 | 30 | 100 | 300 | 1,000 |
|---|---|---|---|---|---|
| 1 | 0.974; 0.80 | 0.968; 0.87 | 0.960; 0.89 | 0.958; 0.91 | 0.955; 0.91 |
| 4 | 0.988; 0.80 | 0.966; 0.87 | 0.957; 0.88 | 0.957; 0.90 | 0.955; 0.91 |
| 16 | 0.990; 0.90 | 0.968; 0.87 | 0.960; 0.89 | 0.959; 0.90 | 0.958; 0.92 |
