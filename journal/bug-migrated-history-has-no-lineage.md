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

A tester of the fix found that it remains after hourly refreshes and the old `gc`, which deletes the manifests that link them to their
build. That is open, with `test_rollback_from_a_migrated_build_withdraws_its_refreshes_or_fails`.
