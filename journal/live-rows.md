# Changes beside an immutable segment

**Problem.** A node must answer at exactly the log position that a query names, while one thread applies 20,000 changes a
second, 85% of them prices. Deltas stored a whole row per change, so a price change copied a vector into a new segment.

## Design

- **Columns in versioned blocks.** Deletions, tags and each attribute are columns of 64-row blocks. A change copies one block and
  links it in front of the last. A reader follows the links to its generation, and takes no lock. Superseded blocks are freed when no
  snapshot precedes them. A generation numbers commits, not positions, so a replay from a checkpoint may come in any order.
- **A snapshot is a list of `Segment` views,** so the searches, look-ups and hit values needed no new interface. A shard without
  changes hands out its base segment itself.
- **A filter is corrected per condition.** A changed price replaces only the bits of the price range; the tags still come from their bitmaps.
- **Written vectors are searched exactly.** They are appended to a buffer, and from 64 rows on compacted into `exact` segments, each over four
  times as large as the next. A column of the base is indexed again when 1/16 of its rows have changed.

Considered and not built:

- A persistent tree per commit needs no reclamation of its own, but each change would copy a node of 64 reference counts.
- One record per changed item makes a price change read the item's tags, which a segment stores by tag and not by row.
- **Written rows in `ivf` lists.** Whether a row may be in a list is known only by measuring all unusual rows together
  ([upserted rows](bug-upserted-rows-missed.md)). A shard sees 4 of a cluster's 200 rows, so a local compaction would lose them as
  [many small upserts did](bug-shifted-rows-of-a-full-build.md). It needs cells for such rows, which belongs to the batched search.

## Measurements

`live_shard_benchmark`: 12 shards of 100,000 clustered rows, dimension 128, k = 100, filters that pass 10%, one core of a busy machine, one run
each. Cases with equal work differ by up to 40%. `exact` is per query of a batch of 16.

| Changed rows | 0 | 1% | 20% | 100% |
|---|---|---|---|---|
| `ivf`, prices, no filter | 52 us | 49 | 64 | 45 |
| `ivf`, prices, price filter | 72 us | 175 | 167 | 239 |
| `ivf`, tags, tag filter | 61 us | 161 | 215 | 424 |
| `ivf`, vectors, no filter | 51 us | 191 | 2,070 | 15,600 |
| `exact`, prices, no filter | 1.30 ms | 1.31 | 1.34 | 1.49 |
| `exact`, prices, price filter | 1.77 ms | 2.22 | 2.00 | 2.99 |
| `exact`, tags, tag filter | 1.47 ms | 2.41 | 2.77 | 8.14 |
| `exact`, vectors, no filter | 1.42 ms | 1.50 | 2.00 | 1.61 |
| A price change, with compaction | 1.5 us | 1.6 | 2.0 | 2.3 |
| A tag change | 3.2 us | 4.7 | 4.9 | 6.1 |
| A vector change | 28 us | 28 | 34 | 44 |

The cost of a filter rises and falls with the changes since the column was last indexed, so the 100% column is no trend.

## What the first version got wrong

- I expected the blocks to make compaction of filter values unnecessary. With every row changed, a price filter took 1.8 ms in `ivf` and 9.9 ms in
  `exact`, and a tag filter 3.5 and 56 ms. Indexing the columns again gave the figures above.
- Deleted rows were rejected only when rescored. With every base row replaced, `ivf` rescored all of them: 233 ms. Above 30% they are now a mask, as a
  long blocklist is.
- The lists were always searched first. A query for a written topic is far from every cell, and would scan all lists, which the outlier cell used to
  prevent. An out-of-distribution query now searches the written rows first.

## Open

- `ivf` pays 9 to 13 ns per written row, unless queries share the scan: in batches of 128, the 20% case took 277 us.
- One changed value makes a filter on merged lists look up the source of each scanned row, which is most of the step from 0 to 1%.
- Superseded compacted segments stay while snapshots do. At 20,000 vector changes a second, 150,000 written rows took 496 MiB, where 652 bytes per row make 93.
  The working memory of a running compaction is not counted.
