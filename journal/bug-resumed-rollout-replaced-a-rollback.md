# A resumed rollout replaced its own lost rollback

**Found by** a tester of backups. The backup was taken while v2 was staging, and `rollback --from v2` was lost with the
store. The restored cluster activated v2 by itself, and the merge left the rollback out as replaced by "a later command".

**Cause.** Every change of an alias's versions got the current [order](merge-order.md), also an activation that no command asked for.

**Fix.** Such an activation keeps the order of its staging, and wins a tie with that. An activation after `activate` still gets
a new order. Giving it the next position instead was rejected, because an abort right after the staging has that one.

**Test.** `test_resumed_rollout_replaces_no_lost_rollback`. [Commands that change nothing, and rollouts of 0.4.0](bug-unchanged-command-had-no-order.md), followed.
