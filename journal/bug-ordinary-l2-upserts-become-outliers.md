# Open: large upserts of ordinary rows become outliers under `l2`

Found by a tester of recent fixes. In a catalog of 300,000 items, upserts of 12,000 unchanged rows go to the outlier cell
whole. Ten upserts of that size raised the CPU time of a query from 531 to 1,025 µs in one run on a loaded machine.
`rebuild` empties the cell of them.

**Cause.** The upsert takes rows above the model's predicted k-th score for hits. Under `l2` it counts 2 to 11 times as
many as the rows' share explains. At k=100 it misses 8% of them in searches by id, and allows 6%.

**What failed.** Selecting only the rows that 2, 4 or 8 queries miss: the misses are spread over many rows. A larger
allowance would hide real losses of recall. A fix needs the same measurement on rows of the base as a reference.

**Test.** `test_large_l2_upsert_of_unchanged_rows_has_few_outliers` in tests/test_upsert_recall.py is an expected failure.
