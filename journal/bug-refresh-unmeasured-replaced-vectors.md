# A refresh did not measure the vectors that it replaced

Found by a tester of recent fixes: a refresh gave 200 of 100,000 items unusual vectors, and searches by their ids missed
the recall target.

**Cause.** Only new ids were checked for outliers, and the calibration samples too few of so small a set.

**Fix.** A refresh compares a sketch of each vector (its norm and the order of its first 33 coordinates) with the stored
one. It checks the replaced rows for outliers if they are at most 5% of its rows. More are left to the calibration, which
judges all rows together.

**Cost.** An `ivf` refresh reads its input once more, reads the old segments, and needs about 12 bytes more per row.

**Test.** `test_rows_that_a_refresh_replaces_are_found` in tests/test_upsert_recall.py.

A tester of this fix showed that the limit of 5% leaves the bug open: with 7.2% replaced, the recall by the unusual ids is
0.53. `test_unusual_rows_of_a_large_refresh_are_found` is its expected failure.
