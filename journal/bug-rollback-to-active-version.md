# A rollback to the active version crashed every controller

Found by a tester of the control plane. After two upserts were withdrawn with `rollout BASE` and rolled out again,
`rollback --past-upserts` killed the leader with SIGSEGV, and then each controller that got the retry.

**Cause.** The rollback target was the active version, so nothing was staged, and the rollout took the minimum of the
replica counts of a version without shards.

**Fix.** Such a rollback is refused. The code also no longer assumes that a table's staged version and pending rollout
match: each step drops the one that lacks the other, and the unchecked iterators and pointers of the admission are
checked.

**Cost.** None.

**Test.** `CommandsTest.RefusesARollbackToTheActiveVersion`, `DropsARolloutOrAStagedVersionThatLacksTheOther`, and
`CommandModelTest`.
