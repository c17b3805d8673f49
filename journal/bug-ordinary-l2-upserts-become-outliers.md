# Large upserts of ordinary rows became outliers under `l2`

Found by a tester of recent fixes. In a catalog of 300,000 items, upserts of 12,000 unchanged rows went to the outlier cell
whole. Ten upserts of that size raised the CPU time of a query from 531 to 1,025 µs in one run on a loaded machine.

**Cause.** The upsert took rows above the model's predicted k-th score for hits. Under `l2` that score is too low: it counted
2 to 11 times as many hits as the rows' share explains. At k=100 it missed 8% of them in searches by id, and allowed 6%.

**Fix.** If the measurement selects over 0.1% of the catalog, it is repeated with real k-th scores, from a search of the
segments that a calibration would load. The gates are the same.

**Cost.** Such an upsert reads up to 3 GiB of base segments, and with cell sharding all of them. Other upserts read none.

**What failed.** Selecting only the rows that 2, 4 or 8 queries miss: the misses are spread over many rows. A larger
allowance would hide real losses of recall.

**Test.** `test_large_l2_upsert_of_unchanged_rows_has_few_outliers` in tests/test_upsert_recall.py.
