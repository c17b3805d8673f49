# `publish` skipped the sample if no step had ids

**Found by** a tester of builds. `prepare` read the whole catalog, and a worker's file had 400 of 60,000 rows from a second
model. The version became active, and 0 of 20 of those items were found.

**Cause.** Row numbers were comparable in that case, so only 1,024 rows were compared, by a statistical test.

**Fix.** `publish` requires every sampled vector whenever `prepare` has no `--ids`.

**Cost.** Such workers read their vector file once more; the time was not measured. A changed export needs `--trust-space`.

**Test.** `test_whole_catalog_without_any_ids_is_compared_with_its_sample`.
