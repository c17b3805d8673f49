# Upserts lost their protection across the upgrade from 0.2.0

**Found by** a tester of recovery. After a leader of 0.2.0 had rejected a version, a plain `rollback` withdrew a good upsert. After it had
activated an upsert and then a full version, a stale export brought back deleted items. After it had activated a refresh,
`rollback --past-upserts` returned to the same full build.

**Cause.** That leader carries the new fields of the table along unchanged. The guards were derived from its rollouts only once, and the
earlier upsert logs and `version_before_build` never.

**Fix.** Every table holds a checkpoint of its epoch and rollouts. A leader replays what the table records after that checkpoint.

**Not fixable from the table.** It names only the version that the last full rollout replaced. And 0.2.0 stored only a sample of a large
upsert's changes, so an export that undoes only others passes. The changelog has an upgrade step for both.

**Cost.** A full rollout that is in progress during the change of leader may be held until `activate` compares it with the added log.

**Tests.** `test_rollback_is_refused_after_a_previous_leader_rejected_a_version`,
`test_upsert_before_a_full_version_of_the_previous_release_stays_protected`, `test_refresh_of_the_previous_release_guards_rollbacks`.
