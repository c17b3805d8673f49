# A version becomes active after its withdrawal has succeeded

**Found by** a tester of the core. The leader hung while it validated X. The standby answered `rollback --from X` with
"nothing changed". The waiting `rollout` then sent its request again, and X was active 17 s later.

**Cause.** Only the leader's memory knew a validation, so its successor had nothing to abort.

**Options.** A client could send the log position at which it began, to be compared with recorded withdrawals. That
protects only the clients that send it. Recording the validation protects all.

**Fix.** The leader logs each validation before `status` shows it, and the table keeps the last 32. `rollback --from` and
`alias delete` mark those that they cover, and a marked request gets an aborted rollout.

**Cost.** One more log entry for each `rollout`, also a refused one.

**Test.** `test_command_ends_a_validation_that_the_last_leader_began`.
