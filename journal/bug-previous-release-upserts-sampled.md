# Upserts of release 0.2.0 were protected only by a sample (partly open)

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

**Open.** After a merge and `gc`, no blob has the deleted ids, so they cannot be told from new items of an export. On
shards of cells a delta may come from a refresh, so a deleted base is enough. Only the sample covers a deleted id that the
base lacked.

**Tests.** `test_every_change_of_previous_upserts_stays_protected`,
`test_intermediate_states_of_previous_upserts_stay_protected`, `test_log_of_previous_upserts_is_derived_in_parts` and
`test_every_deletion_of_a_previous_upsert_stays_protected` in `tests/test_upgrade.py`. The open case is an expected failure.
