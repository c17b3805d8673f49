# Sub-queries that name a part of merged lists

## Problem

While a rollout leaves two replicas, a sub-query may name 2 or 4 of the 6 shards in a node's merged lists. It scanned the blocks of all six. Below 55% of the rows it also read
the source of every slot to mask the others, which took 13% of one host's search time in the peak hour. A third of the rows thus cost more than all of them.

## Design

- **Each bit of a slot's segment index is a bitmap.** A mask is then a comparison of those bits with the ends of the named runs of segments, 512 slots at a time. The bitmaps take
  3 bits per row for 6 segments, and are written in chunks at their first use. Like the cache of blocked rows, they are not counted as index memory.
- **A band with 32 rows per segment stays grouped by segment,** and is sorted by priority only within each. A plan selects whole bands, so it scans about the same rows. The order of
  the segments alternates between bands, so that consecutive shards meet across a band's end.
- **The scan neither prefetches nor tests a block that all ranges of its tile mask.** Filters gain from that too, which was not timed. A batch that mixes whole and partial sub-queries
  skips only the blocks beyond the whole ones.

## Measurements

The node and the method of [the sub-query's overhead](ivf-sub-query-overhead.md), with `--named-shards`, on a shared machine. Each row is one pair of runs, in CPU µs with changes.

| Change | Named | Before | After |
|---|---|---|---|
| The bitmaps, through the filter's masks | 2 | 137 | 124 |
| Grouped bands and skipped blocks, from 16 rows per segment | 2 | 120 | 86 |
| The same | 4 | 128 | 122 |
| The same | 6 | 128 | 127 |
| **All, AVX-512** | 2 | 175 | 128 |
| **All, AVX2** | 2 | 165 | 87 |
| **All, AVX-512** | 4 | 119 | 115 |
| **All, AVX2** | 4 | 134 | 126 |

Grouping costs recall with an existing calibration, and refines 1% fewer rows: 0.9543 became 0.9536 on the generated rows, and 0.9574 became 0.9569 on 6.4M really trained ones. The likely cause is that
a block's margin follows its mean row, and its rows now differ more. A new calibration measures the grouped lists.

The really trained rows at other k, with 300 queries and the calibration of `752d0813`. On 6 nodes of one shard each the recalls are unchanged, as are all first percentiles.

| One node | k = 10 | 30 | 100 | 1,000 |
|---|---|---|---|---|
| Before | 0.9693 | 0.9591 | 0.9536 | 0.9555 |
| After | 0.9697 | 0.9582 | 0.9531 | 0.9554 |

## What lost

| Idea | Result |
|---|---|
| No masks at all: unnamed rows are dropped after refining | 2% to 6% slower than the bitmaps for 2 of 6 shards, and unable to skip a block. It stays above 75% of the rows. |
| The bitmaps without grouping, for 4 of 6 shards | 6% slower than no masks. |
| A range for each band's named segments | Not built: a range costs as much as about 8 blocks, and most gaps are shorter. |
| A cached mask for each set of named segments | Not built: routers may name more sets than a cache holds. |

Lists of those 2 shards alone would still cost less, because most scanned bands are too short to have a block of one segment.
