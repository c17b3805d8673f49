# The refresh of cells is calibrated without its outliers

Found by a tester of the recall. An upsert added 1,000 rows, 300 of them zero, to 60,000 rows in 16 shards of cells with `dot`. A
refresh with the same content then measured a scan of 93% of the rows, against 27% in the base, and was refused. Where the base scans
a third, it can be accepted and scan everything. Hashed shards are not affected. **Still open.**

**Cause.** The upsert puts the rows in the outlier cell, and the refresh keeps them there. But a version of cells is calibrated on
a hashed sample, which `EncodeHashedSample` encodes again from the vectors alone. The rows then are in ordinary lists, which the
model does not describe, and calibration tightens the parameters of all queries. For the same reason, the logged fraction of a refresh
of cells omits such outliers: 1.6% where they were a third of the rows.

**What failed.** The sample kept the outlier cell of each stored row, through `known_cells`. The refresh then measured 28% and was
accepted, and a full build, an upsert and a refresh of three ordinary catalogs wrote the same blobs as before. But the outliers then
count towards the cost at which a refresh is refused, and [product variants become outliers](bug-refreshed-variants-become-outliers.md)
without need. After an upsert of 20,000 variants to 40,000, a refresh that is accepted today measured 35% and was refused. The change
was left out, because it trades one refusal for another. It needs an outlier detection that spares such variants first.

**Test.** `test_refresh_of_cells_after_an_upsert_of_zero_vectors_keeps_its_cost` in tests/test_topic_recall.py is the expected failure.
It passes with that change.
