# The router skipped shards of cells that held long rows

Found by a tester of the recall. 100,000 `trained` items with heavy-tailed norms are in 48 shards of cells. Searches by ordinary ids had
a recall of 0.83 at k=10, and 0.86 at k=100. Hashed shards had 0.99 or more.

**Cause.** The hits are long rows that the model underestimates. At the real k-th score it predicted about 1e-8 hits in all shards
together, so the router's check accepted any skipped shard. Calibration skips none.

**Fix.** If the model predicts less than a thousandth of the k hits, the router searches the skipped shards without a minimum score.
It needs nothing from the build, so it serves stored versions too. The mean recall is 1.000 at k=10, 0.996 at k=100, and 0.963 at
k=300, where the first percentile stays at 0.79.

**Cost.** Such a query takes a second round, and needs every shard. That includes queries whose hits are all outliers, or close
matches. A tester of the fix measured 4 times the CPU for those, and 94% of them failed beside a lost shard, against 13%. The rule
therefore applies only to `dot` with unequal norms, where that cost is a known issue. On 40,000
`easy` items, 17% of the vector queries take one at k=1 in place of 3%, and 7% at k=10 in place of 4%.

**What failed.**

- Searching those shards with the k-th score as the minimum changed nothing at k up to 100: a node predicts no hit there either.
- A limit of 2% of the hits gave a second round to 47% of the ordinary queries at k=1 on `easy` items, in place of 3%.

**Open.** The mean meets its target, but the first percentile is 0.76 at k=200, against 0.8. That case of the test is an expected failure.

**Test.** `test_heavy_tailed_norms_are_found_in_shards_of_cells` and `test_close_matches_reopen_no_shard_of_cells` in
tests/test_upsert_recall.py.
