# Upserts of release 0.2.0 were protected only by a sample (partly open)

**Found by** a tester of upgrades. An export that lacked one of 5,000 deletions was activated, and the item returned.

**Cause.** That release logs 1,024 ids and 64 replaced rows per upsert.

**Fix.** The first comparison with such a version, or the first upsert of it, derives a log by comparing each upsert with
its base. The newest 16 are compared singly, and older ones together, between refreshes. Where `gc` has deleted a base,
the remaining deltas of hashed shards are compared with their base segments. `digests/` refers to the result, so it
lasts as long as the sample.

**Cost.** That first command reads the id lists once per comparison, and each changed segment once. It was not timed on a
large catalog.

**Open.** After a merge and `gc`, no blob has the deleted ids, so they cannot be told from new items of an export. On
shards of cells a delta may come from a refresh, so a deleted base is enough. Only the sample covers a deleted id that the
base lacked, and a value that older upserts both set and replaced.

**Tests.** `test_every_change_of_previous_upserts_stays_protected` and
`test_every_deletion_of_a_previous_upsert_stays_protected` in `tests/test_upgrade.py`. The open case is an expected failure.
