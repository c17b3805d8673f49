# A refused rollout's job withdrew the version from another alias

**Found by** a tester of the operator's tools. `rollout X || rollback --from X`, with X active in `trial` and no `--alias`, withdrew X from `trial` and exited with 0.

**Cause.** `rollback` names no alias, and takes the one that has X.

**Fix.** `rollback --from X` fails once if X's last refusal is of a rollout in another alias. A repetition succeeds, and so does a rollback after any later
successful rollout of X. A required `--alias` would have broken the documented command.

**Limit.** Refusals are in the leader's memory, so a change of leader between the two commands removes the guard.

**Test.** `test_job_with_a_refused_rollout_withdraws_no_version_of_another_alias`.
