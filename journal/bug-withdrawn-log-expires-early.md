# A discarded upsert log expired early

**Found by** reading the code. A log that `--discard-upserts` withdrew six days after its version had been replaced left
`withdrawn_upsert_logs` after one day instead of seven. A rollback could then take a restored value for a recomputed one.

**Cause.** `WithdrawLogs` kept the end time of the entry in `earlier_upsert_logs`.

**Fix.** The retention starts at the withdrawal.

**Cost.** `gc` keeps such a log for up to 14 days.

**Test.** `CommandsTest.RetentionOfAWithdrawnLogStartsAtItsWithdrawal`.
