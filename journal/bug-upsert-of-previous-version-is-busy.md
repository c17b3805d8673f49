# An upsert of the previous version is busy while a client uses that version (open)

**Found by** a tester of the operator's tools, who followed the advice on a rollback that keeps upserts. The refusal advised moving the
clients to the bad space, and the dry run passed.

**Cause.** Staging any other full version frees the previous one, whose clients would fail. The dry run omitted that check.

**Fixed in part.** The dry run waits and refuses like the rollout, which can take `--idle-period`. The refusal and the manual name the
order that fails no client: roll back, and then roll out the upsert.

**Not attempted.** Admitting it needs a table with three full versions, which the planner and the retention do not expect.

**Test.** `test_upsert_of_the_previous_version_is_admitted_while_that_is_in_use` is an expected failure, and asserts the fixed part.
