# A second cell for each written row

**Problem.** [Written rows that resemble two topics were missed](bug-written-best-hits.md). Nothing in the scanned lists shows that they exist, so no check
of the scores can find them.

| Option | Outcome |
|---|---|
| Scan all written rows | The only guarantee. Not built: by calculation 1.7 times the rows at 1% written, and 15 times at 20% |
| Make outliers of the rows whose residual points at another centroid | Not built. The threshold depends on the data, and half of `lockstep bench`'s writes mix two items, so every query would scan them |
| Link each cell to such rows, without codes | Not built: a scattered row costs about 100 scanned ones |
| **A second slot with its own codes** | The cost does not depend on how many rows are unusual |

The second cell is the one nearest to the row with its residual doubled. A row that stays in its cell then gets no second slot.

## Recall

200,000 rows of dimension 64 in 300 topics, 30,600 to 50,000 written, and 200 queries, on real servers. Mean and first percentile at k = 10, unless k is given.

| Written rows | Before | After |
|---|---|---|
| 30 per query, mixed with another topic, `dot` | 0.588; 0.2 | 0.998; 0.9 |
| The same, `l2` | 0.341; 0.0 | 1.000; 1.0 |
| The same by id, `l2` | 0.779; 0.4 | 0.989; 0.8 |
| 30 per query, mixed with another item, by id, `cosine` | 0.930; 0.5 | 0.991; **0.7** |
| 3 per query, `dot` | 0.896; 0.7 | 0.988; 0.9 |
| All 40,000 are mixtures, `l2` | 0.837; 0.4 | 0.987; 0.8 |
| Mixed with two other items, `dot` | 0.850; 0.6 | 0.955; **0.7** |
| A quarter deleted, and as many unrelated ones written, k = 300 | 0.942; 0.89 | 0.951; 0.92 |

Rows 1, 5, 6 and 8 were measured before these three additions:

- **The query's own second cell** is among its three nearest, and `l2` has those too. The first percentile by id rose from 0.6 to 0.8.
- **Rows of the first band** have the outlier cell as their second. With 2,000 written rows of 1.5 times the norm, other queries rose from 0.938 to 0.978 at k = 100.
- **The sample of 2,048 rows** is a second slot too, and a row's first slot decides if both were scanned. Its codes are the less precise ones, and rescoring by
  them exceeded the cost that `ManyWrittenRowsAreSearchedByCell` allows.

**What failed.** Scanning all written rows once improbably many hits came only from second slots raised 0.949 to 0.952, and was removed. The two bold
percentiles miss the gate: a row of three topics is in two of them.

## Third and fourth cells

The two percentiles were fixed later by decomposing a row along centroids. After its first two components are removed, the centroid nearest to the rest gets a
slot too, as long as each component has a minimum share of the first one's length. A row whose second component is below that needs no further assignment.
On the 60,000 built and 24,000 written rows of `tests/test_written_hits.py`, the mean and the first percentile at k = 10 are:

| Minimum share | Rows of three topics, `dot` | By the id of a row of two topics, `cosine` |
|---|---|---|
| Two cells only | 0.848; 0.6 | 0.979; 0.7 |
| 0.6 | 0.967; 0.8 | 0.986; 0.8 |
| **0.45** | 0.998; 0.9 | 0.988; 0.8 |
| None | 0.999; 1.0 | 0.989; 0.8 |

The last three rows include the [stricter lists of costly searches by id](ivf-scattered-clusters.md). The tests are `test_written_rows_of_three_topics_are_found` and
`test_written_rows_of_two_topics_are_found_by_id`.

## Plans without written hits

A check of the written hits' share was considered first. At k = 10 and 5% written, 60% of the ordinary queries have none, and would pay for a second pass.
Assuming none costs them a plan that is 5% deeper. Where most rows are written, that plan would be many times too deep, so those searches probe.

## Cost

`written_rows_benchmark DIRECTORY --loaded-shards 24 --topic-size 6 --commit-size 3000` on 8 million generated `trained` items, with a router's plans at k = 300.
The version alone scans 107,740 rows. The machine had a load average of 60 to 100, so the times show large effects only.

| Written | Rows, before and after | Time relative to the version alone | Bytes per vector | µs per written vector |
|---|---|---|---|---|
| 0.1% | 111,708; 111,708 | 1.05; 1.09 | 794; 794 | 9; 10 |
| 1% | 112,934; 113,703 | 1.21; 1.16 | 690; 768 | 30; 49 |
| 3% | 116,657; 118,707 | 1.17; 1.24 | 655; 733 | 42; 92 |
| 20% | 128,920; 141,890 | 1.32; 1.48 | 609; 688 | 73; 139 |

Each compaction of a divided set assigns all second cells again, which doubles its time. On 200,000 rows with 40,000 ordinary ones written, a node's own search costs 19,400
scanned rows in place of 15,700. A query that scans all written rows scans up to twice as many slots.
