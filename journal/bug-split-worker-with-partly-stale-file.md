# A worker's partly overwritten file mixed two models

**Found by** a tester of upserts. After a `prepare` without ids, two workers read the whole catalog, and an eighth of one's
file was from the previous model. The version became active, and 0 of 50 items of that shard were found.

**Cause.** `publish` took one median over all ids that two workers had sampled, so a minority passed. With hashed shards or
cells, stale rows are a minority of every shard too, and also passed a `prepare` with ids. And one common id let a worker
skip the check of its shards that had none.

**Fix.** `publish` compares the workers shard by shard. It and the workers also test the pairs that moved, as an upsert
does, which finds a minority in any layout. A worker with a part of the catalog needs a common id in each shard that can
expect 16.

**Cost.** A worker with a large shard that the sample omits needs `--trust-space`, also if its other shards are sampled.

**The only file of a shard.** Without ids in `prepare`, such a file could still be partly stale, because a sixteenth of its
share of the sample sufficed. A sampled vector that the version lacks is either an edited item or a row of another model, and
nothing shows which. So `publish` now requires every sampled vector. Each worker finds them by equality, and records those of
its own shards with their ids. That replaced the search for near copies. Requiring `--ids` for `prepare` would have been
simpler, but would refuse every pipeline that follows the documented example.

**Cost of that.** After a `prepare` without ids, each worker reads its vector file once more; the time was not measured. A
sample of another export, or in another number type, needs its `--ids` or `--trust-space`. Rows that the sample omits are
still not compared, as a full build does not check its one file.

**Tests.** In `tests/test_split_builds.py`: `test_whole_file_with_some_rows_of_another_model_is_refused`,
`test_common_ids_of_one_shard_do_not_verify_another_shard`,
`test_only_file_of_a_shard_with_some_rows_of_another_model_is_refused` and
`test_one_sampled_row_of_another_model_is_refused`.
