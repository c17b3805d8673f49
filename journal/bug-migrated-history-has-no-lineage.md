# After `migrate`, a build could not be withdrawn

**Found by** a tester of the operator's tools. With an upsert active, `rollback --from BUILD` changed nothing and exited
with 0, and `rollback --from UPSERT` activated the build of the day before.

**Cause.** `migrate` wrote no activation records, and of the old cluster's two rollback targets it kept the older.

**Fix.** It replays the old history through `RecordActivatedVersion`, and keeps the newer target. The history has names
but no digests, and `gc` frees names. So only the table's versions and their stored bases get a digest. Any other can be
withdrawn, but a rollback to it fails and names the `rollout`, as `rollback --past-upserts` of 0.3.0 did. An activation
after the last full rollout is an upsert, so it derives from the one before it even if `gc` has deleted that.

**Limits.** Upserts have become writes, so their withdrawal keeps their changes. A build is unknown if over 31 upserts
followed it and `gc` has deleted one of them.

**Tests.** `test_rollback_withdraws_a_migrated_build_with_its_upserts` and
`test_rollback_activates_no_migrated_version_by_its_name_alone` in `tests/test_upgrade.py`.

**Refreshes whose manifests are gone.** A tester of the fix found that the old `gc` deletes the manifests that link hourly refreshes to their build.
The old history has one name for each activation, and not its kind, so a deleted refresh looks like a deleted build, and no rollback target can
be derived. `migrate` now marks the oldest known version of such a lineage. `rollback --from` an earlier name exits with 1 and names the
alternatives, until a full build is active (`test_rollback_from_a_migrated_build_withdraws_its_refreshes_or_fails`).
