# Upserts of release 0.2.0 were protected only by a sample

**Found by** a tester of upgrades. An export that lacked one of 5,000 deletions was activated, and the item returned.

**Cause.** That release logs 1,024 ids and 64 replaced rows per upsert.

**Fix.** The first comparison with such a version, or the first upsert of it, derives a log by comparing each upsert with
its base. Where `gc` has deleted a base,
the remaining deltas of hashed shards are compared with their base segments. `digests/` refers to the result, so it
lasts as long as the sample.

**A failed attempt.** All but the newest 16 upserts were compared as one, and the result was one blob. A tester of upserts
showed that an item that older upserts added and deleted returned, and that the blob had 20 MB for 450,000 items, which is
protobuf's limit at 45M. Each upsert now has its own comparison, and the log has parts like any other.

**Cost.** That first command reads the id lists several times per upsert, and each changed segment once. With 450,000 items
and 24 upserts of 2% each, it took 5.1 s instead of 1.0 s on a busy machine, and the largest part had 0.9 MB. It was not
timed on a large catalog.

**Deleted bases.** After a merge and `gc`, no blob has the deleted ids, and on shards of cells a delta may come from a refresh.
So `gc` now derives the logs of the versions in use before it deletes anything. If the `gc` of 0.2.0 came first, the
derived changes and the sample are counted against the manifest's totals. If neither covers them, the log gets a marker,
and only a rebuild of the active version passes without `--discard-upserts`.

That refuses right exports too: every refresh until the next full build, and that build. It takes bases that `gc` deleted
before the upgrade, by default those older than 24 hours. Only the sample covers a deleted id that the base lacked, and
a log that an earlier 0.3.0 build derived has no marker.

**Tests.** `test_every_change_of_previous_upserts_stays_protected`,
`test_intermediate_states_of_previous_upserts_stay_protected`, `test_log_of_previous_upserts_is_derived_in_parts`,
`test_previous_upsert_without_its_base_blocks_exports_unless_its_sample_is_complete` and
`test_every_deletion_of_a_previous_upsert_stays_protected` in `tests/test_upgrade.py`.
