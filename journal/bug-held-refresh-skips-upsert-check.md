# `activate` skipped the lost-upsert check for an upsert of a held refresh

Found by a tester of a shop's pipeline; the second case was a reviewer's lead. An incomplete catch-up of a held refresh
was activated, and deleted items returned. `--hold --discard-upserts` also discarded upserts that came later.

**Cause.** The catch-up's table entry inherits the refresh's base, so it looked like an upsert of the active version.

**Fix.** The comparison reads the base from the manifest. `MayReplaceUpserts` now decides every activation, upserts
included, from a comparison that is bound to the version and to the active upserts. A held rollout's consent is recorded
in the same way, so it ends with the next upsert.

**Cost.** One more read of a manifest per validation. After later upserts, `activate` needs `--discard-upserts` itself.

**Test.** `test_upsert_of_a_held_refresh_must_have_all_changes` and
`test_discard_flag_of_a_hold_does_not_cover_later_upserts` in tests/test_command_guards.py, and `CommandModelTest`.
