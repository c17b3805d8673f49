# Ranking cells and predicting their hits

## Clusters within clusters

On 1M rows in 100 categories of 20 topics, training predicted 40 µs, and calibration then scanned every row. The guess was that the
ranking missed the query's own cell. It was wrong: with 125 cells, all are scored exactly.

The model gave all rows of a band one norm and one bias, so a list's deviation was that of its cell alone. In a tight cell that is
smaller than the spread within the band, and true hits lay nine deviations from their prediction. The estimator did not notice, because
it judges the mean recall, and calibration judges the first percentile too.

| Rows scanned at k = 300 | That catalog, with a prior | 1.5M `trained` |
|---|---|---|
| The cell's deviation | 1,000,000 | 52,300 |
| At least half of the band's spread | 101,000 | 74,000 |
| At least a quarter of it (chosen) | 24,400 | 52,800 |

Without a prior it scans 5,300. A prior now needs a predicted gain of 10% instead of 2%, also because two spaces of one easy catalog
got different choices on a near tie, and one then cost 1.44 times as much.

A query of a tight cluster finds all of its hits or none. When held-out queries failed a gate, seven steps of 0.7 did not reach the
tolerance that they needed, and the eighth scans all lists. The steps now grow. The test with clusters in three dimensions passed after
this change and the last row of the table together; they were not tried apart.

## The cost of ranking 27,000 cells

A whole-catalog server spent 309 µs on a query of 45M easy items. The ranking was 19% of that, the offsets of the lists in six tables
11%, and rescoring 16%. Times are CPU µs per query on 4 threads, with ranges over two or three runs on a quiet machine.

| Change | Before | After | Measured |
|---|---|---|---|
| Three merged tables instead of six | 213 (196 to 219) | 181 (151 to 189) | Plan and search; one table takes 149 (148 to 174) |
| Bit-sliced sums of the cells' signs | 41 to 50 | 33 to 36 | The plan alone; recall 0.9693 and 0.9689 |
| Both, and the faster [scan and refinement](ivf-search.md) | 288 (277 to 308) | 221 (200 to 225) | A server with 7 threads at 6,700 QPS |

The scan was bound by arithmetic: planning alone, with its table in the cache, was no faster. Table lookups take about 100 vector
operations per 16 cells. With the signs stored by component, carry-save adders count 512 cells per operation, for a query that is rounded
to two bits and a sign. Halving the factors' bytes and selecting from the first-level cache came later, and were not timed by themselves.

These lost, on a busy machine, where the plan took about 49 µs:

- **A second level.** Groups of 32 neighbouring cells, of which a query scanned the best eighth, and the rest if the worse half of
  those had hits. At equal recall, 43% of the queries needed the rest, and the plan took 55 to 60 µs. With a 16 times looser test it took
  36, and the worst 0.1% of the queries fell from a recall of 0.85 to 0.65. Random centres in 48 dimensions have no hierarchy.
- **Masked byte additions** for the query's larger half of the components: 47 µs. A mask register loads once per cycle.
- **A longer ranking**, which spares nodes their own (3% of the queries), costs more than it saves. **Smaller first batches** in the
  router and the node changed nothing.

## Many nodes

A hashed shard has a part of every cell, so every node of a query scores, counts and probes the same cells. At 4.8M easy items a cell
has 275 rows, or 6 per shard. A whole search probes 145 cells and scans 12,200 rows. Split in 48, it probes 10,000 and scans 47,800,
because a node searches for about 14 hits where its share is 6, and a block has 16 rows. On AMD cores the service
took 560 µs on 6 nodes and 6,640 on 144, where it failed 20 to 26% of the queries. Release 0.2.0 took 568 and 6,809, and 0.1.0 294 and
1,575. Shards of cells took 3,947 on 144 nodes. With one replica, 1, 2, 4, 8 and 16 nodes took 320, 413, 626, 1,031 and 1,787 µs.

On six nodes, the ranking was over half of the routers' time. Its length came from the cells probed at another tolerance than the
calibrated one, and now comes from the last measured one; the gain of that was not isolated. A third of
the length halved the plan, and cost 0.006 of recall.

## Choosing the lists in the router

A node with 6 of the 300 hits learns little from them, and pays for the whole selection. The router now chooses the lists from the model
alone, with a tolerance that is calibrated for that. It also predicts a minimum score, which the real k-th score must reach.

The first column of times is `ivf_benchmark --group-size 1 --nodes 48` on 4.8M easy items; the second is the service on 144 nodes. All are
CPU µs on 32 Xeon cores. Only the last row is from a quiet machine, and its rate differs, so the steps' own gains are not established.

| Step | Benchmark | Service | Release 0.1.0 |
|---|---|---|---|
| The plan has cells and band counts | 1,275 | 3,885 at 2,000 QPS | 2,569 |
| It also has the centroids' products; the router samples the cells for its bisections | 713 to 1,136 | | |
| A repeated query keeps each node's share of k | | 2,556 to 2,699 at 5,000 QPS | 1,571 to 1,623 |

| Choice at k = 300, at the recall gates | Rows | Cells |
|---|---|---|
| One node chooses, and observes its hits | 10,400 | 161 |
| The router, for the minimum score | 8,900 | 97 |
| The router, for the typical k-th score (chosen) | 7,000 | 89 |
| The same with a probe cost of 16 or 100 rows, in place of 48 | 6,900; 12,600 | 120; 133 |
| The same with 0.92 or 1.1 times the spread | 7,200; 7,300 | 96; 88 |

- **Wrong guess: that observing always scans less.** Here it scans more, probably because a node bins unlike cells.
- **On `trained` data it lost.** Chosen for the minimum score, the lists had 79,000 rows against 43,000, and averaged queries had a first
  percentile of 0.66. That model's worst prediction of the k-th score's rank is 4 to 7 times its typical one, against about 2 on easy
  data. Calibration therefore requires a ratio below 3.
- **Blocked rows.** With 30 of a query's best 60 items blocked, recall fell to 0.937, and the minimum score was still reached. A node that
  rejects over 2% of its best rows now searches again by itself. A version with many deleted rows therefore pays for both searches,
  which is not measured.
- **The first percentile** of served answers was 0.81 to 0.83, against 0.87 to 0.88 in release 0.1.0. A margin on its gate, added after
  the figures above, raised it to 0.89 and the mean from 0.959 to 0.977. The cost over that release's went from 1.40 to 1.47 times on 6
  nodes, and from 1.70 to 1.77 on 144.

It is [still slower than release 0.1.0](../docs/benchmarks.md#splitting-a-query). On 144 nodes, the functions that rank and bin cells
still take over 200 µs, for the 0.5% of the queries that are out of distribution or repeated. Scanning takes 160 µs, because a list of one
row reads a block of 320 bytes, and finding the lists' offsets 110. Next steps: 26,000 cells in place of 17,500, which cut the rows of
those few queries to about half in one run; a ranking from the router for them too; and codes by row for short lists.
