# A refresh did not measure the vectors that it replaced

Found by a tester of recent fixes: a refresh gave 200 of 100,000 items unusual vectors, and searches by their ids missed
the recall target.

**Cause.** Only new ids were checked for outliers, and the calibration samples too few of so small a set.

**Fix.** A refresh compares a sketch of each vector (its norm and the order of its first 33 coordinates) with the stored
one. It checks the replaced rows for outliers if they are at most 5% of its rows. More are left to the calibration, which
judges all rows together.

**Cost.** An `ivf` refresh reads its input once more, reads the old segments, and needs about 12 bytes more per row.

**Test.** `test_rows_that_a_refresh_replaces_are_found` in tests/test_upsert_recall.py.

## Large refreshes and small changes

A tester of this fix showed that with 7.2% replaced, the recall by the unusual ids was 0.53. A tester of the clients got 0.5 for
changes that the sketch does not see: a common offset of 29 degrees, or other values in the later coordinates.

**Fix.** The sketch also has a hash of the whole vector, and all changed rows are measured if they are at most 5%. The
[search itself](bug-rebuild-recall-of-small-clusters.md) finds the clusters of a larger refresh. Measuring those in the build
[made outliers of ordinary rows](bug-refreshed-variants-become-outliers.md).

**Cost.** The sketch has 4 more bytes.

A lead that `cosine` counts all unnormalized rows as replaced did not hold up in the code: vectors are stored as given, unless
float16 needs them scaled. The comparison now ignores their norms.

**Tests.** `test_unusual_rows_of_a_large_refresh_are_found` and `test_rows_that_a_refresh_shifts_are_found`.
