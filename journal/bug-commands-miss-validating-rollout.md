# `rollback` and `abort` missed a rollout that was being validated

**Found by** a tester of the operator's tools. A `rollout` that was interrupted in the phase `validating` left no trace, so
`rollout X || rollback` withdrew the good version. `abort` did not end such a rollout, and advised a rollback.

**Cause.** The table has no rollout before its admission. A cancelled call recorded no failure, because its client might repeat it.

**Fix.** A cancelled call records a failed command, unless its request was admitted, or its version is pending or active. An accepted
repetition clears that. `rollback` also counts the cancelled calls that still read the store. `abort` adds an aborted rollout, and records
it as the result of the validating request, so that neither that call nor a repetition on another leader admits the version.

**Rejected.** Admitting a cancelled call could replace the options of a later command, such as its `--hold`. Refusing `rollback` during
every validation would let frequent upserts, or a hung store, block it.

**Cost.** One table write for a cancelled call. `rollback` needs `--from` from the timeout of a slow validation's first attempt until its
admission. The controller still cannot know of a command whose leader died before either.

**Tests.** `test_rollback_is_refused_after_an_interrupted_validation` and `test_abort_ends_a_validation`.
