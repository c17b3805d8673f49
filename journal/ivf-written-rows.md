# Written rows in `ivf` lists

**Problem.** [Written vectors were searched exactly](live-rows.md), so a query cost 5.2 times as much after 120,000 of them. The target is 1.25
times, also with a fifth of the vectors replaced, at full recall in a new topic.

## Design

- **A node compacts all shards of a quantizer together,** into `ivf` segments that share one `MergedLists`. Each segment owns the lists, so a
  snapshot keeps exactly those of its position. Lists per shard were rejected by calculation: a query would pay a block and a list for each of its
  cells in each of 12 shards, more than the version's own scan.
- **Tiers grow by 16,** where those of `exact` grow by 4, since each tier costs every query. Up to 8,192 rows are one list without cells, cut only by
  a strict bound from the rows' priorities and norms. On `als` that bound skips 74% of them, and on `trained` under 1%.
- **A larger tier is divided into the version's cells,** and joins the plan. Four rules cover what the model does not know:
  1. A query that is out of distribution, or has over twice the written rows' share of its hits, then scans all of them.
  2. A query is also out of distribution if its norm in the whitened space exceeds that of the samples.
  3. Every query scans the whole written lists of the three cells nearest to its vector as a row, and a sample of 2,048 rows.
  4. The codes' errors count 1.75 times.

## Measurements

`written_rows_benchmark DIRECTORY --loaded-shards 6 --topic-size 6 --percentages 0.1 1 3 20` on 45 million trained items, so 5.6 million on the node,
with AVX2, k = 300 and batches of 256. Half of the vectors move an item, and half are bursts in new topics, as in `lockstep bench`. A time is the
fastest of five that alternate with the version alone, on a machine with several times as many threads as cores. The version alone scans 77,471 rows.

| Written | Rows scanned | CPU time, relative | With rule 1 only | Recall of new items by id, rule 1 only |
|---|---|---|---|---|
| 0.1% | 83,068 | 1.07 | 1.11 | 0.991 |
| 1% | 82,333 | 1.19; 1.12 to 1.21 in eight more runs | 1.11 | 1.000 |
| 3% | 87,501 | 1.24 | 1.14 | 1.000 |
| 20% | 101,675 | 1.54 to 1.77 in four runs | 1.44 | 0.999 |

Ordinary queries keep a recall of 0.958 or more. With a compaction after every 100 vectors, one costs 60 to 160 us in all tiers together, which is
under 4% of a core at 250 a second.

On 750,000 rows a query is cheaper, and the tiers' fixed costs weigh more. With rule 1 only, at 5% and at 20%: `als` 1.51 and 1.64, `sift` 1.51 and 1.56, `item2vec` 1.46 and
2.11. On `item2vec` the mixed vectors are 45% of the hits at 20%, so many queries scan them all.

### With the router's plans

The benchmark now searches with the plan that a router would send, without the router's check of the hits. These runs used another training of 45 million items, which has 497 cells, and
`--commit-size 3000`, on a shared machine with several times as many threads as cores. The version alone scans 78,065 rows, at a recall of 0.949 for the node's best 38. Each rule was switched off alone.

| Written, and rules | Rows scanned | CPU time, relative | Recall |
|---|---|---|---|
| 3% | 86,951 | 1.21 | 0.950 |
| 20% | 97,522 | 1.37 to 1.41 in three runs; 1.53 in one without plans | 0.946 |
| Without rules 1 and 2 | 93,422 | 1.37 | |
| Without the nearest cells of rule 3 | 90,069 | 1.32 | |
| Without rule 4 | 97,522 | 1.34 | |
| Without all of those and the undivided tier | 85,479 | 1.26 | |

So the rules are a third of the excess, and the target would be missed without them too. The rest comes with 99 ranges in place of 45, in three tiers, and 130 rescored rows in place of 103. No rule was changed.

## What failed

- **Cells alone.** Searches by the id of a new item had a recall of 0.79. Its hits were new items of other topics, whose biases lie outside those of
  their band. Rule 1 gave 0.998.
- **Rule 1 alone.** An independent test wrote 32 topics in random directions, and 6 had a low recall, 3 of them 0. Their queries looked ordinary, and a rule
  that needs written hits never sees a topic that the plan misses entirely. With rules 2 and 3, none of the 32 is below 0.95. I added both at once, and
  did not measure them apart. Of 256 topics of 50 rows, in a run that may not have finished, one had 0.87.
- **Scoring the undivided rows first for an unusual query** spared it the cells, but cost as much as a scan of 100,000 rows. The planner now recognizes
  hits that are outside the cells.
- **A cluster test of the missed topics** passed without rules 2 and 3 on generated items, in two forms, so it is not kept.

## Open

- At 20% the target is missed. The replaced rows are still scanned and rescored, and each query that rule 1 catches scans a million rows. A new merge of
  the version's lists with the written rows would remove the first part, and needs memory for both.
- Cells of their own for new topics were not built: the stream has ten topics a second, of 6 rows on a node.
- One thread compacts. While it rebuilds a tier of a million rows, for about 3 seconds, new vectors are scored exactly.
