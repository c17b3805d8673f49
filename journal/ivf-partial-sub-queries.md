# Sub-queries that name a part of merged lists

## Problem

While a rollout leaves two replicas, a sub-query may name 2 or 4 of the 6 shards in a node's merged lists. It scanned the blocks of all six. Below 55% of the rows it also read
the source of every slot to mask the others, which took 13% of one host's search time in the peak hour. A third of the rows thus cost more than all of them.

## Design

**Each bit of a slot's segment index is a bitmap.** A mask is then a comparison of those bits with the ends of the named runs of segments, 512 slots at a time. The bitmaps take
3 bits per row for 6 segments, and are written in chunks at their first use. Like the cache of blocked rows, they are not counted as index memory.

The node and the method are those of [the sub-query's overhead](ivf-sub-query-overhead.md), with `--named-shards`, on a shared machine; times are CPU µs with changes. For 2 of 6 shards the bitmaps
lowered 137 to 124, in one pair of runs. With 497 cells and the benchmark's own calibration, three pairs of `752d0813` and today's code took 144 and 125, 144 and 123, and 118 and 115.
**A third of the rows thus still costs about as much as all of them.**

## Grouping by segment, which was reverted

`ad59807f` kept a band with 32 rows per segment grouped by segment, in alternating directions, and sorted it by priority only within each. The scan neither prefetched nor tested a block that all ranges
of its tile masked. Each row is one pair of runs:

| Change | Named | Before | After |
|---|---|---|---|
| Grouped bands and skipped blocks, from 16 rows per segment | 2 | 120 | 86 |
| The same | 4 | 128 | 122 |
| The same | 6 | 128 | 127 |
| With the bitmaps, AVX-512 | 2 | 175 | 128 |
| With the bitmaps, AVX2 | 2 | 165 | 87 |
| With the bitmaps, AVX-512 | 4 | 119 | 115 |
| With the bitmaps, AVX2 | 4 | 134 | 126 |

With an existing calibration it lowered the mean recall from 0.9543 to 0.9536 on the generated rows, and by up to 0.0009 on 6.4M really trained ones.
**Wrong guess: that a plan selects whole bands, so that the order within one hardly matters.** A search also scans the rest of its last block, and
[a shard's recall came to depend on its index](bug-shard-recall-depends-on-merge-order.md). Two repairs were built, and both scan the same rows as the priority order:

- **A. Ordered start.** A band's rows up to its first block boundary stay in priority order, and the rest is grouped.
- **B. Whole blocks.** Among the blocks that lie within one band, each segment fills as many as it can with its best rows, and the remaining rows follow in priority order. The rows that share a block
  then do not depend on the order of the segments.

The versions have 600,000 really trained rows, were built by `752d0813`, and are served by one node. The 12 shards are those of the bug, with 3,000 queries; the 3 are random, with 6,000.
The times are of the generated node with 497 cells, in three runs each.

| Order | 12 shards: mean, k = 30 | k = 300 | Last shard, k = 300 | 3 shards: mean, k = 30 | k = 300 | µs for 2 of 6 shards |
|---|---|---|---|---|---|---|
| Priority, at `752d0813` | 0.97296 | 0.96236 | 0.8502 | 0.96644 | 0.95541 | 144, 144, 118 |
| **Priority, today** | 0.97296 | 0.96236 | 0.8502 | 0.96644 | 0.95541 | 125, 123, 115 |
| `ad59807f` | | | | | | 70, 108, 61 |
| A | 0.97264 | 0.96198 | 0.8497 | 0.96608 | 0.95516 | 82, 85, 71 |
| B | 0.97277 | 0.96226 | 0.8503 | 0.96635 | 0.95526 | 72, 68, 93 |

Beside A and B, the priority order took 112, 91 and 175 µs, which shows the noise. On 4 nodes both also had a lower mean, by at most 0.00015.

Both keep most of the gain, but every mean is lower, and an existing version must keep its recall. The likely cause is that a block's margin follows its mean row, and its rows differ more.
B is the lead: it loses 0.0001 to 0.0002, so it could be used for new versions whose calibration has measured it. The skipping of blocks went with the grouping, because its gain for filters was never timed.

## What lost

| Idea | Result |
|---|---|
| No masks at all: unnamed rows are dropped after refining | 2% to 6% slower than the bitmaps for 2 of 6 shards. It stays above 55% of the rows. |
| The bitmaps without grouping, for 4 of 6 shards | 6% slower than no masks. |
| A range for each band's named segments | Not built: a range costs as much as about 8 blocks, and most gaps are shorter. |
| A cached mask for each set of named segments | Not built: routers may name more sets than a cache holds. |
