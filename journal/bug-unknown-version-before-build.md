# The version before a build was wrong or unknown after a return

**Found by** a tester of the commands (the wrong advice), and a developer (the open cases).

**Symptom.** After the advised `rollout` of the version before a bad build, and a refresh, the refusal of
`rollback --past-upserts` advised the bad build.

**Cause.** Only the history identified that rollout as a return, and 32 upserts had displaced its version from there.

**Fix.** The controller compares the version with the recorded predecessor.

**Open.** The table records a predecessor only for the active version and the rollback target. After a return to another
build it has none, so the refusal names none and `gc` keeps none. Without a predecessor, the rollback of a refresh has the
same record as that of a build, so `rollback --past-upserts` counts as its repetition. Both need more stored state, which was not
attempted.

**Cost.** None.

**Tests.** In `CommandsTest`: `WithdrawnBuildIsNotAdvisedAfterItsUpsertsFilledTheHistory`, and the expected failures
`ReturnPastARefreshKeepsTheVersionBeforeTheBuild` and `RollbackPastUpsertsIsRefusedWithoutAVersionBeforeTheBuild`.
