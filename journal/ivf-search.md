# One `ivf` search

This entry replaces the designs of [two stored codes](ivf-codes.md) and of [format 1](ivf-format1-codes.md).

## Problem

Release 0.2.0 spent 16 ms on a query of 45M trained items, where a one-file prototype needed 3.5. Every node planned again, for
hundreds of cells in every round, so a split query of easy data cost 2.3 times what release 0.1.0 needed. Each row's codes were
held twice, and there were two engines.

## Choices

| Question | Options | Choice |
|---|---|---|
| The order of a cell's rows | By norm; by the product that a row needs to be a hit of a typical query (the prior) | Training searches its sample with both. Rows scanned at 153 cells, by norm and with the prior in the queries' metric: `trained` 110,085 and 49,457, `item2vec` 127,837 and 41,567, `als` 3,044 and 2,904. At 45M `trained` items and 838 cells: 1,859,357 and 713,977. Easy data: 580,191 and 658,628. |
| The space of the codes | Whitened by the queries, as in the prototype; only rotated | Rotated. On `trained` the error of a sign code is 0.81 of a score's deviation there, 0.85 half whitened and 1.00 whitened. It needs no matrix, so it serves any dimension, and it is the space of format 2. |
| Where the codes are | In each segment and again in the merged lists; fine codes only in the segments; only in the merged lists | Derived by the node from vectors and list numbers: 268 + 88 bytes per item. Fine codes in 48 segments would make each of 50,000 refined rows a page walk. The price is 0.5 µs per row at every merge instead of 0.03, and a slow search while a group has no lists. Without spare memory, only one group at a time now drops its old lists. |
| The threshold | The k-th estimate; the k-th true score | The true score, after every round. It is never too high, so the repeated search and the removal of duplicates went away. Exclusions, deleted rows and the limit per group are applied in one place. 490 rows are rescored for the top 300 of `trained`, against 545 before. |
| The stop rule | Lists within z deviations of the threshold; the predicted misses | Predicted misses, because the other [stops at once](ivf-calibration.md) when all lists are alike. Cells with similar scores share a bin, so a round costs the same for any number of cells. |
| Who ranks | Each node; the router | The router, best first. It scores candidates in batches until one has no predicted hits. A node scores 16 cells, and doubles that only while the rest may matter. Before that, scoring and counting 434 cells per node was a third of a profile of easy data. |
| Format 2 | Its own engine; the new one | Its model is the new one without a prior, so the new engine serves it, and ignores its stored codes. Plans keep their layout. |

## Measurements

`ivf_benchmark` on float16 vectors at k = 300, without the service and before the changes below, on a quiet Zen 5 virtual machine. Times are CPU µs per query with
planning: the median and range of three runs.

| Data | Rows scanned, refined, rescored | Time | Beside it |
|---|---|---|---|
| `trained`, 45M, 8 threads, recall 0.957 | 663,000; 50,000; 592 | 3,039 (2,755 to 3,812) | The prototype, alternately, at recall 0.954: 2,075 (1,960 to 2,279) |
| `trained`, 1.5M, one thread | 49,000; 8,800; 489 | 270 (235 to 318) | Release 0.2.0, just before: 223 (219 to 227) |
| Easy, a third of 45M, 8 threads, recall 0.957 | 1,400; 540; 169 | 93 (89 to 96) | |

That first version missed 1.25 times the prototype's time, and was slower than release 0.2.0 at 1.5M items. The profile showed
candidates, not kernels: the first round had no threshold, so 130,000 rows became candidates, which every step of refining rewrote.

The service now takes [1.13 times the prototype's time](peer-comparison.md#the-index-of-format-3), and scans, refines and rescores
622,000, 37,000 and 774 rows.

### Each change's own gain

Counts are exact. Times are ratios of 7 to 25 alternating runs of the library at 45M `trained` items; identical code differed by up
to 5% in such runs.

| Change | Gain |
|---|---|
| A coarse margin of 1.95 errors instead of 2.25, which calibration raises only where more lists cost more | 36,000 refined rows instead of 50,000; 12% of the time for 0.004 of recall, or about 5% at equal recall |
| A first round of 5% of the rows instead of 20%, and rounds that grow 4 times | 12 to 14%; 130 more rescored rows |
| Steps of refining that select by key and rewrite nothing | That stage fell from 12.5% to 7% of the profile |
| One loop over ranges of rows, in place of three over a reference per block | 2 to 5%, and building the references (3.4% of the profile) is gone |
| Refining 16 rows at a time with byte products | Removes a pass of 4%. The kernel itself stays bound by memory, at 11 to 12 ns per row |
| Three merged tables instead of six | Not timed alone on `trained`; 213 to 181 µs on 45M easy items |
| A tolerance that falls for a search cheaper than the typical one | 4 to 6% fewer rows at equal recall on 1.5M `trained` and `item2vec` items |
| Masking the segments that a sub-query does not name | Three thirds of 1.5M `trained` items in one table: 10,100 refined rows instead of 42,000, and 144 cells instead of 325. The whole query has 8,900 and 46 |

| No gain | Result |
|---|---|
| Prefetching to the second-level cache, non-temporally, or further ahead | Within the noise. A plain read of the same ranges takes 2.35 ns per row and the scan 2.6 to 2.8, on a busy machine |
| Prefetching the lists' offsets, or the ids beside the vectors | Within the noise |
| A lower margin in later rounds | 1 to 3% at equal recall, by the counts |
| Bands half as wide | Training then chose half the cells, and scanned as many rows |
| Refining down to twice the rank at once | 20% more refined rows |
| A tolerance of up to 0.25 instead of 0.12 | No fewer rows than a spread factor of 0.85 gives, and a recall of 0.944 for averaged queries of tight clusters |

### Requests that missed their recall

Mean recall of 200 queries at k = 300 on 1.5M items, and thousands of rows scanned.

| Request | Before | Now | Cause |
|---|---|---|---|
| Mean of two `item2vec` queries | 0.944; 16 | 0.959; 21 | The model overestimates the misses of a deep search 2 to 4 times, and calibration relies on that. For a shallow one it is right. The tolerance now falls with the cost so far. A lower spread factor made it worse (0.923). |
| The 10% and 1% of `als` items that are hits least often | 0.917; 1,299 and 0.949; 1,493 | 0.997; 1,500 and 0.996; 1,500 | The hits were in the last lists, where most rows pass. Counting the passing rows that remain gave only 0.956. A search that lacks its best rows and has scanned half of all rows now scans the rest. |
| A random 10% of `trained` | 0.989; 208 | 0.976; 111 | 0.2% of the rows are short and in the last band. Once they could be hits, every band before them was scanned. Bands are again selected singly, as in release 0.2.0. |
| Mean of two `trained` queries | 0.982; 576 | 0.953; 32 | The same. Without that scan the recall was 0.922, because the band's predicted hits lowered the correction; its lower bound is now 0.8 instead of 0.35. |
| 20% of `trained` blocked | 0.972; 83 | 0.958; 47 | Rejections of all rounds were compared with the final hits, so the search seemed to lack its best rows. |
| Only negative scores, without a prior (a test's catalog) | 0.59 | Above 0.95 | A band was described by its long rows, but its short ones are then the hits. |

A search by item id for a negated query vector, which no item of these catalogs resembles, has a recall of 0.65 on `item2vec` and
0.946 on `trained`.

## What failed

- **One weight for `l2`.** Cancelling the error along the centroid in the bias alone left the fine code an error of the size of the
  coarse one for far cells: recall 0.84 with the query's cluster excluded. `l2` now has a weight per row too.
- **A ranking that stops early, for a search whose best rows are excluded.** It lacked the neighbouring clusters: recall 0.88. Such a
  search now ranks again.
- **Outliers by norm, with a prior.** An upsert's rows had ordinary norms and residuals, but a bias far above that of any band: recall
  0.78. Outliers are now defined by priority. Their Mahalanobis distance would not have told them apart (1.15 against 1.13).
- **Negated queries.** With a prior their recall was 0.66 on `item2vec` and 0.91 on `trained`, because their hits are in the last,
  widest band. They now scan every list.
- **Scaling a table's row counts by the share that a query names.** It is wrong for shards of cells, where a cell is all in or all out.
- **Eight octaves of buckets in the ranking.** All cells beyond 512 deviations shared the last bucket, unordered. On 1,500 tight
  clusters smaller than k, calibration could then only scan everything; with 24 octaves it scans 0.4%. The guess that the cells' coarse
  codes fail in three dimensions was wrong.
- **Wrong guess: that more cells help trained data.** At 45M, 838, 1,676 and 3,352 cells scan 714,000, 750,000 and 754,000 rows of the sample.

These lost in prototypes, and were not built:

| Idea | Result |
|---|---|
| A proximity graph of degree 48 | Recall 0.946 after 57,000 scattered rows and 5,300 µs at 1.5M `trained` items; 0.84 after 62,000 at 6M |
| A second list per row | 160,000 rows against 115,000 at 6M, for twice the codes |
| A second partition of the residuals | 108,000 rows against 125,000, and no faster |
| 16,384 cells at 45M | As many rows as 4,096, in shorter runs |
| Rescoring straight from the 1-bit scan | 1,400 µs for 11,000 vectors, against 300 for refining them |
| Rounds that grow 8 times | 990,000 rows against 760,000 |

## Not tried

2-bit coarse codes; 8-bit vectors as the only stored form; copying codes from old merged lists instead of deriving them again.
