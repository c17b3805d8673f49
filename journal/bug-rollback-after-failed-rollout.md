# `rollout X || rollback` withdrew good data

Found by a tester of the control plane. If an upsert ran while X was staged and X was then aborted, or if
`--past-upserts` followed any upsert, the rollback succeeded and deleted items returned.

**Cause.** The guard read the last entry of the list of rollouts, which any upsert replaced, and `--past-upserts`
skipped it.

**Fix.** The table has a failed version for each kind of rollout (`command_guards.h`). Only an accepted command clears
it, and an upsert never clears that of a full version. Both unnamed forms check it. The model test found that my first
version let a *rejected* command clear it.

**Cost.** After a failed full rollout, withdrawing a later upsert needs `--from`. A `rollout` that never reached a
controller leaves no trace, so no guard can cover it.

**Test.** `CommandsTest.UpsertsDoNotHideAnAbortedRollout`, `UpsertsDoNotHideARejectedRollout`, and `CommandModelTest`.
