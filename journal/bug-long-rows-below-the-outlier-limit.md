# Searches by id missed the recall once the longest rows were removed

**Found by** a tester of the recall. 60,000 `trained` items had heavy-tailed norms. At k=10, searches by id had a recall of 0.68 with a
filter that passes a tenth, and 0.73 without the 100 longest rows. A build of 0.2.0 has 0.99, under either release.

**Cause.** A prior orders rows by `norm / (threshold - bias)`, which is bounded for any norm if the bias is negative. Every band thus
had rows with 6 to 10 times the upper quartile of its norms, which is the norm that the model assumes. That hardly matters for the
sample queries. The vector of an item opposes the mean query, so its hits are those rows. Unfiltered searches found them only because
they scanned nearly all lists. The first guess, that calibration's hits were outliers, was wrong: that catalog had no outlier.

**Fix.** A merge of lists records the rows with over 1.1 times that quartile, longest first, and at most 1 in 32 or 4,096. After the
calibrated lists and [the best cells](bug-queries-next-to-stored-rows.md), a search scans those whose norms matter for its threshold,
for a quarter of its cost so far. That doubles while a round finds, or is predicted to hold, over 5% of the hits. The prediction ignores
filters and exclusions, so the rounds continue past rejected rows. Nothing is stored, so this serves stored versions too.

Calibration and training omit both kinds of round. A build is therefore unchanged, and a node's answer can only gain hits.

**Measurements.** The library searched each catalog without and with these rounds: 200 or 300 queries by vector, by a vector near an
item and by id, with a filter of a tenth, and without the 100, 1,000 or 5% longest rows, at k = 10, 30, 100 and 300. Recalls are the
lowest mean and the lowest first percentile of these cases. Factors are geometric means for plain vector queries, from k = 1 on. The
cost is `SearchResult::GetCost`. CPU times are from one run on a busy machine; identical code differed by 14%.

| Catalog, under `dot` unless stated | Before | After | Rows | Cost | CPU |
|---|---|---|---|---|---|
| 60,000 `trained`, norms times exp(0.3 t4) | 0.911; 0.30 | 0.975; 0.80 | 1.74 | 1.45 | 1.7 |
| 1M `trained`, times exp(0.2 t4) | 0.665; 0.07 | 0.971; 0.87 | 1.61 | 1.45 | 1.6 |
| 60,000 `trained`, log-normal norms | 0.928; 0.80 | 0.972; 0.80 | 1.85 | 1.44 | 1.5 |
| 60,000 `trained` of unit norm, 300 longer | 0.961; 0.30 | 0.973; 0.80 | 1.83 | 1.40 | 1.5 |
| 100,000 `trained`, 200 shifted | 0.707; 0.10 | 0.977; 0.80 | 1.70 | 1.36 | 1.3 |
| 200,000 `easy`, times exp(0.2 t4) | 0.938; 0.60 | 0.974; 0.80 | 1.42 | 1.25 | 1.2 |
| 60,000 in topics, with variants | 0.599; 0.00 | 0.992; 0.95 | 4.71 | 1.32 | 1.3 |
| 300,000 in topics of Zipf sizes | 0.974; 0.60 | 0.989; 0.92 | 3.29 | 1.92 | 1.6 |
| 1M `trained` | 0.958; 0.80 | 0.973; 0.80 | 1.61 | 1.34 | 1.4 |
| 1M `easy` | 0.964; 0.80 | 0.969; 0.80 | 1.34 | 1.16 | 1.3 |
| 100,000 `trained`, `cosine` | 0.961; 0.80 | 0.975; 0.80 | 1.73 | 1.34 | 1.5 |
| 100,000 `trained`, `l2` | 0.955; 0.80 | 0.955; 0.80 | 1 | 1 | 1.1 |

Two servers also served builds of 544bd85, before and after this fix and [that of the skipped shards](bug-skipped-shards-with-long-rows.md),
at k = 10, 100 and 300. The variants have equal recalls before and after under `cosine` and `l2`.

| Catalog | Hashed, before | After | Cells, before | After |
|---|---|---|---|---|
| Norms times exp(0.3 t4) | 0.682; 0.00 | 0.972; 0.90 | 0.661; 0.10 | 0.999; 0.99 |
| Log-normal norms | 0.922; 0.60 | 0.971; 0.90 | 0.945; 0.70 | 0.999; 0.99 |
| 300 longer rows | 0.927; 0.30 | 0.973; 0.80 | 0.858; 0.30 | 0.967; **0.50** |
| 200 shifted rows | 0.686; 0.20 | 0.977; 0.80 | 0.773; 0.30 | 0.973; **0.70** |
| `easy`, heavy-tailed | 0.953; 0.79 | 0.980; 0.90 | 0.974; 0.90 | 0.980; 0.90 |
| Variants | 0.675; 0.00 | 0.995; 0.95 | 0.801; 0.00 | 1.000; 0.99 |
| `trained` | 0.962; 0.80 | 0.979; 0.80 | 0.970; 0.80 | 0.989; 0.80 |

The two bold percentiles come from skipped shards, whose stored summaries list no long rows. New builds have 0.993; 0.90 and
0.985; 0.80.

**Cost.** That of the table, on ordinary data too; the 99th percentile of the cost rose no more than its mean. A search by id with
log-normal norms took 2.1 times the CPU. The long rows take up to half a byte per row, which the index bytes omit. The scanned fraction
that a build reports, and compares with `exact`, is that of the calibrated lists.

**What failed.** Checking every long row against its cell's distribution took 5.5 times the CPU for vector queries on the 1M items. A
fixed budget without the doubling left a recall of 0.93 without the 1,000 longest rows.

**Limit.** Only merged lists record long rows, so a replica lacks this round until its group is merged.

**Test.** `test_heavy_tailed_norms_are_found_once_the_longest_rows_are_excluded` in tests/test_upsert_recall.py.
