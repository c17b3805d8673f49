# Searches within small clusters missed their recall

Found by a tester of recent fixes: an upsert added 2,000 rows in 20 tight clusters to 100,000, and after `rebuild`, searches by
their ids had a recall of 0.866 at k=10. A tester of the clients got 0.5 for clusters that arrive in several large upserts or
refreshes, or are sent again unchanged.

**Cause.** Such a cluster has no cell of its own, and lies in several lists. Its first rows raise the k-th score so far that the
model predicts no hit anywhere, and the search ends. Only an upsert that held enough of the cluster made its rows outliers.

**Fix.** After each round, the search compares that round's hits with the prediction, at four scores from the threshold upwards. If
they exceed 8 times the prediction by 3 standard deviations, and are more than it may miss, the next round is chosen as if there
were no threshold, and scans the best 8 cells whole. That repeats until a round finds no such hits. It needs nothing from the
build, so it serves stored versions too.

**Cost.** Searches in such clusters cost 2 to 7 times as much. Ordinary queries, in units of `SearchResult::GetCost` and
without the 8 whole cells, which added up to 4% on `trained` items and 12% by id on the last catalog:

| Catalog | k=10 | k=300 |
|---|---|---|
| 600,000 `trained` items | +1% | +0% |
| 1M `easy` items, 32 per cell | +24% (recall 0.986 to 0.992) | +0.1% |
| `trained` items with 4 near duplicates each, by id | +30% | +2% |

Training searches its sample, so a new build may choose another number of cells.

**What failed.**

- Widening the model's deviations until it explains the hits at the threshold. At k=100, or on 6 nodes, the threshold is an ordinary
  row's, and the recall stayed at 0.68 to 0.91.
- Scanning the best cells whole in every search: 0.88 to 0.98, and ordinary queries cost up to a third more.

Rows with a common offset give no clear excess, and have [their own entry](bug-shifted-rows-of-a-full-build.md).

**Tests.** `test_added_clusters_are_found_after_a_rebuild` and `test_clusters_spread_over_large_upserts_are_found` in
tests/test_upsert_recall.py.
