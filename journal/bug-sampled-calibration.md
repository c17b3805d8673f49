# A sample of the shards gave the wrong recall

Testers of the search found three faults in catalogs that exceeded calibration's memory, as every one above 3 GiB did:

- Real embeddings had a first percentile of 0.50 at k = 10, and product variants a mean of 0.87.
- With the popular items assigned to 3 of 24 shards, the build printed 0.963 and the cluster served 0.819.
- A refresh of one shard with its own rows was refused.

Calibration searched evenly spaced shards. Their top k lies deeper than the catalog's, and assigned shards are no uniform sample. A refresh searched
another sample than its base, and compared the two results.

Calibration now measures the whole catalog, whatever the memory limit. [The design entry](ivf-whole-catalog-calibration.md) has the cost.
The stored calibration keeps its format, so existing versions serve as before until they are rebuilt.

Tests: `test_calibration_under_a_memory_limit_measures_assigned_hot_shards` in `tests/test_ivf_recall.py`, `tests/test_build_limits.py`, and
`StreamedCalibrationTest` in `calibration_test.cc`.
