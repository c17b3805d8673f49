# Commands acted on a version or a cluster that their caller did not choose

Found by a reviewer, and testers of the control plane and of recovery. `activate` released another operator's version
after an aborted hold of an upsert, or after 32 upserts. `--cluster` lost to the addresses of a config file, and
`LOCKSTEP_CONFIG` was ignored.

**Cause.** The guard searched the last 32 rollouts, and only full ones. Precedence was applied per flag, although two
flags name the cluster.

**Fix.** Dropped holds are a field of the table, for each kind of rollout, and include rejected ones. `--cluster` wins
if its source has the higher precedence. An empty variable already counted as unset.

**Cost.** None.

**Test.** `CommandsTest.UpsertsDoNotHideAnAbortedHold`, `ActivateDoesNotReleaseTheSuccessorOfAnAbortedUpsert`,
`CommandModelTest`, and tests/test_flag_precedence.py.
