# Frequent upserts kept an unused previous version

Found by a tester of the control plane. With an upsert every 5 s, the previous version was never idle, and every full
rollout exited with 75.

**Cause.** The controller and the routers restarted the idle period at each epoch, and an upsert starts one.

**Fix.** Both measure from the last full activation.

**Cost.** None. The delay remains until every router is upgraded.

**Test.** `RetentionTest.FrequentUpsertsDoNotKeepAnUnusedVersion` and
`PreviousVersionUseTest.UpsertDoesNotResetTheIdleTime`.
