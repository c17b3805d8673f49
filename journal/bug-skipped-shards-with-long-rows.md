# The router skipped shards of cells that held long rows

Found by a tester of the recall: with heavy-tailed norms in 48 shards of cells, searches by id had a recall of 0.83 at k=10. A reviewer
of the first fix found the same with 300 long rows among 60,000 normalized ones: 0.89 at k=100. Hashed shards had 0.99 or more.

**Cause.** The model assumes one norm per band. A prior orders rows by a priority that is bounded for any norm, so a long row can be in
any band, and 100 of them leave the model nearly unchanged. The router predicted no hit in their shards. Calibration skips none. With
skipping turned off, the same stored version had 1.000 in place of 0.893.

**Fix.** `NormLimits` defines the norms that the model describes.

- A segment's summary lists the vectors of longer rows beside its outliers, so the router skips their shard only by their exact scores.
  A shard with too many is always searched. A query with such a hit sends no minimum score and no complete ranking, which rely on the
  model. The manifest has no new field.
- If the quartiles of a typical band's norms differ by over 20%, no shard is skipped. That holds for stored versions too.
- Stored summaries list no long rows. The router searches all shards if the best score exceeds what a row within the limits can reach.
- The first fix stays for a model with a prior: all shards are searched if it predicts less than a thousandth of the k hits.

**Cost.** Catalogs with long rows search more shards, and a lost shard fails more of their queries. The capacity gate counts those
shards. The router scores the listed rows for every query, within the limit for outliers. `build` reads each `dot` row once more.

The catalogs below have 60,000 rows in 48 shards on two servers. A value is the worst mean recall and first percentile of 200 searches by
id, over k = 10, 100 and 300, on the full build, after an upsert and after a refresh. Then follow the mean shards per search, within about
3. The last two columns include the nodes' [scan of long rows](bug-long-rows-below-the-outlier-limit.md).

| Catalog | 544bd85 | Its versions, served now | Built now |
|---|---|---|---|
| Normalized `trained`, 300 long rows | 0.893, 0.60; 44 | 0.985, 0.84; 49 | 0.999, 0.99; 48 |
| The same, with a filter | 0.890, 0.50; 46 | 0.951, **0.70**; 47 | 1.000, 1.00; 47 |
| Normalized `trained`, 100 long rows | 0.943, 0.30; 44 | 0.980, **0.30**; 49 | 0.998, 0.99; 47 |
| 200 topics, 300 long rows | 0.959, 0.80; 4 | 0.979, 0.80; 25 | 1.000, 1.00; 6 |
| Heavy-tailed norms | 0.948, 0.35; 47 | 1.000, 1.00; 49 | |
| Log-normal norms, sigma 0.3 | 0.956, 0.70; 38 | 1.000, 0.99; 49 | |
| Normalized `trained`, `dot` or `cosine` | 0.980, 0.80; 37 | 0.997, 0.90; 37 | |
| `easy` | 0.971, 0.80; 37 | 0.995, 0.90; 38 | |
| 200 topics, normalized | 0.992, 0.90; 3 | 0.992, 0.90; 2 | |
| 300 long rows under `l2` | 0.969, 0.80; 55 | 0.969, 0.80; 55 | |

Vector queries search 49 shards in place of 36 with heavy-tailed or log-normal norms, and as many as before on the other `trained` rows.

**What failed.**

- Searching the skipped shards with the k-th score as the minimum changed nothing: a node predicts no hit there either.
- A limit of 2% of the hits in the first fix gave a second round to 47% of the ordinary queries at k=1 on `easy` items, in place of 3%.
- The first fix also reopens every shard for k close matches, at 4 times the CPU. Without a prior it gained no recall on six catalogs,
  so it is now off there. With a prior, turning it off lowered a stored version's recall at k=1 from 0.995 to 0.955.

**Open.** A stored version misses long rows if the searched shards show none, until a `rebuild`. With a prior, close matches still reopen
every shard. Both remain because a router cannot tell a summary without long rows from one that predates their listing. With a manifest
field for that, it could skip no shard of the older versions, and drop the first fix.

A tester of the fix measured its worst cost. Of 100,000 rows of dimension 768, 1.2% were long, which is over a summary's limit. Queries
searched 40 shards in place of 1.9, at 7 times the CPU, although their recall had been 0.993. The fix stays, since it prevents wrong
answers. A bound on the norms of the unlisted rows would need a field in the summary.

**Tests.** `NormLimitsTest`, `LongRowSummaryTest`, and in tests/test_upsert_recall.py `test_few_long_rows_are_found_in_shards_of_cells`,
`test_heavy_tailed_norms_are_found_in_shards_of_cells` and `test_close_matches_reopen_no_shard_of_cells`.
`test_duplicates_reopen_no_shard_of_cells_with_a_prior`, `ShardWithAnUnlistedLongRowIsRequired` and
`ShardWithTooManyLongRowsIsSkippedAboveTheirScores` are expected failures.
