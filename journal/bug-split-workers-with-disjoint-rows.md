# Workers with disjoint rows mixed two models

**Found by** a tester of builds. After a `prepare` without ids, half of the shards came from another model, and the
version became active.

**Cause.** Spaces were compared by common ids, and a worker without one passed.

**Fix.** A uniform sample consists of the catalog's own vectors, so they identify its items. `prepare` without ids keeps
distinct vectors of it. A worker with a part of the catalog and no common id must find a sixteenth of its expected
share in each shard, and at least one, within 5% of their norm ([now exactly](bug-split-worker-with-partly-stale-file.md)). Otherwise it needs `--trust-space`, as a refresh without
a common id does. Comparing distributions cannot work: a rotation keeps a Gaussian one, and assigned shards differ anyway.

**Cost.** Up to 32 MB in the store until the publication. The worker compares about a sixteenth of its rows with the
sample; the time was not measured. A worker that has no item of the sample now needs the flag, also with the right model.

**Tests.** In `tests/test_split_builds.py`, from `test_split_build_with_disjoint_rows_of_two_models_is_not_activated` to
`test_worker_without_items_of_the_sample_needs_trust_space`.
