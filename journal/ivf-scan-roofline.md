# The roofline of a planned pass

## Problem

On the cluster of the main job, the scan and the refining of [product codes](ivf-product-codes.md) took 85 of a sub-query's 158 µs, and
rescoring and queueing 28. The goal was half of that. **It was missed: the scan became 4% to 25% cheaper,** depending on the processor
and its load. The rest of this entry says why, and what else could be done.

The workload is one node of the main job, 5.6M generated rows in 498 lists, with a recall of 0.955:

    lockstep generate --distribution trained --items 11250000 --output DIRECTORY
    ivf_benchmark DIRECTORY --float16 --shards 12 --total-items 45000000 --loaded-shards 6 --batch 80 --plan-in-each-part

A sub-query has 84 ranges, 1,554 pairs of a range and a block, 1,850 refined rows, about 230 candidates and 108 rescored rows.
A batch of 80 loads 541 blocks per query. 206 of them serve one range, and 119 two.

## The roofline

These are of a virtual Zen 4 at about 3.5 GHz. Memory was timed by a loop of nothing but the same prefetches and loads, and arithmetic by a
`ListScanner` on one list in the L2 cache, as the first percentile of 1,500 runs.

| Stage | Limit per unit | Per sub-query |
|---|---|---|
| Reading blocks and fine codes | 10,550 lines in sequence and 1,665 scattered ones, each of which costs 2.3 of the others | 40 µs when the host is quiet, and 75 to 110 when its other tenants are busy |
| Table lookups and the test | 94 operations of 512 bits, two per cycle: 13 ns per pair. Measured: 18.3 among four ranges, and 24.5 alone. AVX2: 18.4 and 30.7 | 31 µs |
| Refining | Measured: 5.7 ns per row; 6.5 with AVX2 | 11 µs |
| Ranges | Measured: 45 ns each, and 10 lines of tables | 4 µs |
| Rescoring | Three page walks per row, for its source, vector and id, of 20 to 40 ns each. The TLB has entries of 4 KB although the guest uses huge pages | 10 µs |

So arithmetic takes 46 µs and memory at least 40. The fastest scans took 61 to 71 µs, where the old code's took 98 or more. Half of the old
cost would need a perfect overlap of both on a quiet host.

## Each change's own gain

The machine was shared, and the same code took 60 to 190 µs from one second to the next. So two programs ran on one core at the same time,
and the figures are mean CPU µs over the same 7 to 20 seconds; they compare only within a row, and to about 5%. Small variants alternated at
random within one process, which resolves 2%.

| Change | Stage | Before | After |
|---|---|---|---|
| Tiles of ranges with one first block; a lookup by `vpermb` in a register of four groups; refining after 16 matches instead of 128; 16 partitions instead of 32 | Scan | 153, 160 | 135, 152 |
| Up to 8 blocks share a header, and so the preparation of their tests; each loop prefetches in proportion to its duration | Scan | 152 | 136 |
| The ranges are in one array in the order of their scan, and their tables are prefetched | Scan | 131 | 122 |
| One loop prefetches whole vectors into the L2 cache, in place of a first line and a non-temporal prefetch | Rescoring | 29.6 | 24.4 |
| Candidates go to a vector per query and partition, without a lock; batch 240 | Scan; finishing | 124; 30 | 111; 35 |

- **A broadcast of 128 bits to 512 takes a shuffle slot on Zen 4.** Four ranges' lookups in a block took 74 ns with it, and 46 with `vpermb`.
  AVX-512 had been slower than AVX2, whose broadcast is free. Processors without VBMI2 now use the AVX2 kernel; that was not timed.
- Lists of written rows used to restart the prefetches at each change of table. All lists of one table are now scanned together. Not timed.
- Sharing the fine code's error too raised the rescored rows from 108 to 116. Blocks of tight cells share nothing, because coarser steps
  raised the candidates of an `l2` test.
- Recall is unchanged within 0.0003 on `trained` 1.5M with each filter, `als` and `item2vec`.

On the shared machine, all of them together took the scan from 193 to 162 µs with AVX-512, beside 92 for the memory loop. On a quiet Zen 3 with AVX2, as the median and range of three alternating runs:

| Case | Scan, before | After | Finishing, before | After |
|---|---|---|---|---|
| Batch 1 | 157 (148-166) | 139 (129-142) | 17.8 | 18.9 |
| Batch 80 | 93 (91-96) | 89 (86-89) | 16.8 | 18.7 |
| Batch 240 | 82 (81-84) | 76 (75-76) | 16.7 | 18.8 |
| Batch 80, 7 threads | 110 (103-115) | 95 (92-99) | 19.7 | 20.9 |
| Batch 240, 7 threads | 92 (85-108) | 80 (76-81) | 19.2 | 20.7 |

Finishing now includes the copy of the candidates, which the scan did before.

## What gained nothing

| Idea | Result |
|---|---|
| Ordering a list by the cosine to its center as well as by priority | Recall 0.954 and 0.950 for two weights, against 0.955 at equal rows. A row near the center has a higher mean score and a lower deviation, which cancel. |
| A plan that charges more for late bands, whose blocks few queries share | 7% fewer loaded blocks at equal recall, for 30 more ranges. |
| Touching pages ahead of the scan; a lead of 24 or 256 KB; refining after 8 or 64 matches; a second prefetch into L1 | Within 2%, or slower. |
| Non-temporal or L1 prefetches of blocks | 1.6 times the time of the memory loop. |
| Mask registers and `pdep` in the test; aligned blocks; tuning for Zen 4 | Within 1% in the cache. Without any test a pair takes 15.7 ns. |
| Tables that need no broadcast with AVX2 | Equal. |
| Fewer groups for late blocks, or ending a block after some groups | Estimated, not built. Nearly half of the pairs have a match, so no prefix rules a block out, and the added fine codes cost what the lines save. |

## What is left

Blocks loaded per sub-query fall with the batch: 805 at 40, 547 at 80, 404 at 133, 354 at 160 and 267 at 240. A longer revolution is
therefore the largest gain on a host whose memory is busy. A router that sends similar queries to the same one of three replicas would load
446 at 80; that was measured with three k-means classes of the queries, and conflicts with choosing replicas by their latency.

A sub-query that names a part of merged lists costs about as much as one of all their shards; [skipping the blocks of the others cost recall](ivf-partial-sub-queries.md).
