# The rollback of a bad nightly version kept it after a refresh

Found by a tester of a shop's pipeline. `rollback --past-upserts --discard-upserts` withdrew only the last refresh and
the upserts, and exited with 0. `gc` could also delete the version before the nightly one.

**Cause.** A refresh is a full rollout, so it replaces the rollback target.

**Fix.** The table records the version before the full build while refreshes follow it, and `gc` keeps that. The unnamed
command is refused, and prints the `rollout` that returns there. I did not make it the command's target, because
`--from` must still withdraw just the refresh.

**Cost.** The store keeps one more full version. Withdrawing a refresh together with its upserts needs `--from`. A build
that was refreshed before the upgrade has no such record.

**Test.** `test_refusal_after_refreshes_names_a_command_that_withdraws_the_build` in tests/test_command_guards.py, and
`CommandsTest.RollbackPastUpsertsAfterRefreshesNamesTheVersionBeforeTheBuild`.
