# The recall gates at their margins

Recalls and row counts do not depend on the load. Times are from a shared machine, and show large effects only.

## A few blocked or excluded best items

Calibration leaves 6 to 8% of the allowed misses unused. With a query's best b items omitted, its misses grow by about b / k, because the rows
that replace them have the lowest recall. [The restart](ivf-fewer-rows.md#blocked-best-items) began only at a sixth of k on one node, and at half of k on
eight, so every count in between missed the target. A router's plan for exclusions went deeper, but tolerated the same share of more hits.

| Option | Outcome |
|---|---|
| Calibrating with the best tenth omitted | Not built: every plain query would pay for it |
| A lower threshold for the restart | Not built. It costs 3 times the rows, and a shop that deletes its popular items would pay that for most queries |
| Nodes report their counts, and the router repeats the query | Not built: a round trip and a whole search |
| **A second pass on the node, with only the further lists** | The planner takes over the router's pass, and plans for 1 + b / k times the hits with stricter parameters. Exclusions get the same parameters in the first pass |

Mean recall and scanned rows at k = 100, from `ivf_benchmark --omitted-best` with 2,000 queries before and 1,000 after. The rows are relative to a plain query's.

| Blocked | 0 | 6 | 12 to 30, the worst | 50 | 200 |
|---|---|---|---|---|---|
| `trained` 1.5M, whole, before | 0.954 | 0.951; 1 | 0.948; 1 | 0.984; 3.4 | |
| After | 0.954 | 0.958; 1.1 | 0.960; 1.4 (at 25) | 0.960; 1.8 | 0.992; 6.8 |
| `als`, 8 parts, before | 0.953 | 0.951; 1 | 0.946; 1 | 0.949; 1.8 | |
| After | 0.953 | 0.954; 1.1 | 0.958; 1.3 (at 25) | 0.963; 1.7 | 0.986; 5.2 |

The last column was measured before the stricter parameters were limited to those of b = k. A deepened sub-query of a planned query takes about 2.5 times as long, mostly
for the node's own plan. Twice the strictness gave 0.961 to 0.970 for up to 1.5 times the rows. Lowering the trust as for a filter added nothing that was needed.

The test against the catalog's uniform share of deleted rows is now a Poisson likelihood ratio. Four standard deviations of a mean of 0.05 are less than one row, so one
deleted row would have deepened 5% of the sub-queries of 48 nodes. The limit that remains is statistical: with 1% of the catalog deleted, a node with 37 hits needs 5 rejected rows to tell.

## The sampling error of calibration

Each of 36 builds had 200,000 `trained`, `item2vec` or `sift` rows and another draw of 100, 300 or 1,000 sample queries, and was measured on 4,000 other queries at k = 10, 100 and 300.

| | Lowest mean | Most queries below 0.8, with 100 samples | With 300 or 1,000 |
|---|---|---|---|
| Before | 0.9525 | 1.55%, a miss | 0.57% |
| After | 0.9549 | 0.78% | 0.57% |

The mean's margin of 2.5 standard errors was sufficient. The percentile had none on the held-out queries, which now may have 0.5% below it in place of 1%. Under 300 queries
cannot show a first percentile at all, so their worst miss must be smaller, by the ratio that an exponential tail gives. At k = 10 that allows one miss in place of two, and
with 100 queries it raised the rows by up to 9 times on `item2vec`. With 1,000 queries, 3 of 36 levels changed, by up to a fifth.

**The margin first made the `text` set fall back to `exact`,** which no test showed. At k = 30, 7 of its 1,000 held-out queries stay below 0.8 even if all lists are scanned. Most have near
duplicates with a cosine above 0.98, and get others that score up to 0.03 less. So the codes lose those rows, and wider margins made it worse; the cause was not found. Calibration now
accepts 0.75%, and then 1%, if no parameters reach 0.5%. The served first percentile is 0.83.

The margin for few queries had the same fault: it refused a refresh that only scaled 5% of the vectors by 1.001, at a mean recall of 0.985, which `test_merged_size.py` showed.
The last attempt now has neither margin, so a build fails only if it misses the gates themselves.

`easy` at k = 1,000 had a first percentile of 0.80 on an eighth of 45M items. On a quarter it is 0.82 before and 0.84 after this entry's changes, and the whole catalog serves 0.87 to 0.90.
A sub-query at k = 300 scans 1,450 rows in place of 1,110 for that, and at k = 1,000 3,360 in place of 2,220.

## A refresh of product variants

The known issue blamed the variants. The cause was that the refresh's check selects lists with a copy of the planner's rule, which lacked the minimum of rows and the enclosing cell.
It counted 11% of ordinary hits as missed at k = 1,000, where the search misses none. With both rules, three of four seeds have no outliers. In the fourth, 8 of 600 searches by id
miss their product, where 6 may. A significance test for that count would also hide a small new cluster, and was not added.

## Calibration on a sample of the shards

[Calibration on the whole catalog](ivf-whole-catalog-calibration.md) has replaced all of this section.

The first served measurement of 45M really trained items held at k = 100 to 1,000. But on one server, k = 30 had a mean of 0.943, and k = 10 a first percentile of 0.70.
Calibration had searched 12 of 48 shards for at least min(k, 40) hits, so its k = 30 was the catalog's best 120. Smaller catalogs had never shown it, because they fit in 3 GiB.
`ivf_benchmark --calibrated-shards 6` reproduces it on 1.5M items, and far worse on other models.

| Idea | Outcome at 45M, where the whole catalog has 0.957 at k = 10 and 0.941 at k = 30 |
|---|---|
| The sample as before | 0.974 and 0.960 |
| Search the sample for its true share, 2 and 7 hits | 0.970 and 0.950; with the catalog's count margin 0.967 and 0.950. The probe still looks for 24 hits, so it scans the best lists with a threshold that the catalog's search never has |
| Extrapolate from 3 and 12 shards | The misses grow by 1.3 to 1.4 times in that step, and by 1.4 to 1.5 in the next. An eighth of `item2vec` needs a factor of 4.7, and of `als` 0.2, so no constant fits |
| Calibrate on all shards | Not built: 16 GB at 45M, for every refresh too |
| **Serve a small k with the shallowest plan that the sample can measure, and judge that plan by its best hits** | The table below. It costs little, because the rows hardly depend on k: 628,000 against 583,000 at k = 10, though 3.4 times as many are refined |

Two more biases appeared on the way. On `item2vec` the very best hits have the lowest recall, so the mean of the sample's true share is a gate too. And a search extends each cell's bands
to a whole block, which gives a sample's short lists rows that the catalog's lack: 0.92 at k = 1,000 in the unit test. Calibration now scans exact bands on a sample.

Mean and first percentile on the whole catalog, before and after; the 1.5M sets are calibrated on an eighth:

| Data | k = 10 | k = 30 | k = 100 | k = 1,000 |
|---|---|---|---|---|
| `trained`, 45M, without the exact bands | 0.957; 0.70 to 0.982; 0.80 | 0.941; 0.77 to 0.963; 0.83 | 0.953; 0.84 to 0.959; 0.86 | 0.958; 0.89 after |
| `trained`, 1.5M | 0.945; 0.70 to 0.982; 0.80 | 0.924; 0.73 to 0.971; 0.83 | 0.942; 0.82 to 0.963; 0.86 | 0.950; 0.86 to 0.956; 0.88 |
| `item2vec` | 0.906; 0.60 to 0.972; 0.80 | 0.922; 0.73 to 0.959; 0.87 | 0.945; 0.83 to 0.961; 0.88 | 0.955; 0.89 to 0.959; 0.90 |
| `easy` | 0.976; 0.70 to 0.993; 0.80 | 0.934; 0.53 to 0.990; 0.87 | 0.951; 0.72 to 0.972; 0.82 | 0.958; 0.90 to 0.960; 0.90 |

A sub-query of 45M generated items scans 94,700 rows at k = 300, as before, and 75,600 in place of 70,700 at k = 100.

At k = 300 the really trained 45M items have a count error of about 3, the limit for a plan without a probe, so the training sample decides whether the router plans. With plans,
3 to 6% fail, nearly all because the model overestimates the best scores. Without, each node probes. The two cost about the same, so the limit stays.

## The generator beside the trained model

An eighth of 45M items at k = 300, with router plans and batches of 256, on AVX-512. Both ran at the same time on a busy machine, in three pairs of 15 repetitions.

| | Rows; refined | Median µs | Lowest µs |
|---|---|---|---|
| Really trained | 81,300; 2,970 | 84.5, 87.6, 86.0 | 65.0, 69.1, 68.0 |
| Generated | 93,600; 1,880 | 71.5, 79.4, 86.6 | 66.6, 67.9, 66.3 |

The generated items take 85 to 101% of the time, so the generator is valid. That omits the repetition of failed plans, which 3% of the trained model's queries need and none of the generator's.

`lockstep build` of the trained 45M took 115 and 208 s at load averages of about 30 and 150, with 595 and 676 s of CPU time and a peak of 7.1 GiB. Nodes hold 357 bytes per item.

## The cost of a long blocklist

The 2.7 times that were reported for a blocklist of 20% came from the benchmark. With `--total-items` it blocked a fifth of a quarter of the catalog, so the search expected 5% of
rejected rows, met 20%, and restarted. With the right count, a sub-query of 45M generated items scans 100,900 rows against 94,200 in one pass, and takes 168 to 180 µs against
104 to 116 on a busy machine, or 1.5 times; 10% take 1.3 times. A third of the difference at 20% is the node's own plan. Filters were not changed.
