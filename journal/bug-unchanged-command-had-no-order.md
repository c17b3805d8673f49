# A lost rollout replaced a later command that had changed nothing

**Found by** a tester of backups. After a restore, `rollback --from v2` succeeded, since the rollout of v2 was lost. A server
returned with that rollout, and `restore` activated v2 and exited with 0.

**Cause.** Only a change of an alias's versions recorded an [order](merge-order.md).

**Fix.** The table keeps the last 32 distinct commands that changed nothing, with their order. A merge counts one for an alias
if it would have changed the other table's versions. `rollback --from` thus needs no alias, and a repeated `rollout` of a build
does not replace its lost refresh, as it would not have without the loss. Giving every such command the alias's order fails both.

A command that was a term's first entry also had the time of the term before, and lost against that term's lost rest. It now has
the current time.

A rollout that 0.4.0 staged has a position and no time. Its automatic activation got a new order, and so replaced its own lost
rollback. It now keeps that position.

**Tests.** `test_lost_rollout_replaces_no_later_rollback_that_changed_nothing`,
`test_lost_refresh_returns_after_a_repeated_rollout_of_its_base` and
`AliasMergeTest.ResumedRolloutOfAnEarlierReleaseReplacesNoLostRollback`.
