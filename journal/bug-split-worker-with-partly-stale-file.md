# A worker's partly overwritten file mixed two models (partly open)

**Found by** a tester of upserts. After a `prepare` without ids, two workers read the whole catalog, and an eighth of one's
file was from the previous model. The version became active, and 0 of 50 items of that shard were found.

**Cause.** `publish` took one median over all ids that two workers had sampled, so a minority passed. With hashed shards or
cells, stale rows are a minority of every shard too, and also passed a `prepare` with ids. And one common id let a worker
skip the check of its shards that had none.

**Fix.** `publish` compares the workers shard by shard. It and the workers also test the pairs that moved, as an upsert
does, which finds a minority in any layout. A worker with a part of the catalog needs a common id in each shard that can
expect 16.

**Cost.** A worker with a large shard that the sample omits needs `--trust-space`, also if its other shards are sampled.

**Open.** Without ids in `prepare`, one file that is the only source of a shard may still be partly stale. Requiring each
shard of a whole file to have its share of the sample would refuse a sample that omits shards, such as the first rows of a
sorted export. Requiring more than a sixteenth of the share would refuse a sample of an older export. A full build does not
check its one file either.

**Tests.** In `tests/test_split_builds.py`: `test_whole_file_with_some_rows_of_another_model_is_refused` and
`test_common_ids_of_one_shard_do_not_verify_another_shard`.
`test_only_file_of_a_shard_with_some_rows_of_another_model_is_refused` is an expected failure.
