# After the rollback of a refresh, `rollback --past-upserts` left the bad build active

**Found by** a tester of the operator's tools.

**Symptom.** After `rollback --from` of a refresh, the runbook's `rollback --past-upserts` exited 0, changed nothing and
gave no advice.

**Cause.** After any full rollback, the command counted as its repetition.

**Fix.** If the active version and the rollback target derive from one build, the command is refused, and prints the
`rollout` of the version before that build. If no such version is known, it still counts as a repetition.

**Cost.** None.

**Test.** `RollbackPastUpsertsAfterAWithdrawnRefreshNamesTheVersionBeforeTheBuild`.
