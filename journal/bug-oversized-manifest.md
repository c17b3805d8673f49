# Upserts published a manifest that nothing could read

A tester of builds added 128 outliers to each shard of cells in four upserts. The fourth exited 0 with a manifest above
16 MiB, and `rollout` and `gc` failed.

Each layer could list 3 MiB of outlier vectors per version, a shard has up to nine layers, and only readers checked the
size.

The layers of a shard now share a budget of 6 MiB per version. Outliers beyond it are not listed, so every query
searches their shard until a merge, which is the cost. A manifest above the limit is never published.

Tests: `test_outliers_of_deltas_do_not_outgrow_the_manifest` in `tests/test_build_limits.py`, and
`ManifestTest.ManifestThatIsTooLargeToReadIsNotPublished`.
