# The rollback guards misjudged returns

**Found by** a tester who reviewed [the previous fix](bug-rollback-after-return.md).

**Symptoms and causes.**

- After a return, `rollback` undid upserts of prices or vectors without the flag. The reverse comparison used the check
  for stale exports, which takes a third value for a newer one.
- The rollback of a caught-up version was refused after a price went from 100 to 80 to 100. That comparison also read
  the logs of other versions.
- The rollback of an upsert counted as a return, so `gc` deleted the version before the build.
- Upserts that a leader of 0.2.0 discarded were unprotected after their return, because it records no discard.

**Fix.** Where earlier logs exist, the upserts of a version count as part of its build only if the replaced version has
the same value in every field of that version's own log. Vectors of two spaces differ, unless no retained log has the new
space. Only history entries before the last full activation indicate a return. Upserts that a leader of 0.2.0 replaced
count as discarded.

**Cost.** `--discard-upserts` is also needed if the target has a newer value in such a field, if a catch-up was ahead of
the target, and after a return to any version with upserts that a leader of 0.2.0 replaced.

**Tests.** `test_return_protects_upserts_of_values_that_differ_between_builds`,
`test_value_that_upserts_restored_does_not_block_rollback_of_a_catch_up`,
`test_upserts_that_a_previous_leader_discarded_are_protected_after_a_return` and
`RollbackOfAnUpsertKeepsTheVersionBeforeTheBuild`.
