# A resumed rollout replaced its own lost rollback

**Found by** a tester of backups. The backup was taken while v2 was staging, and `rollback --from v2` was lost with the
store. The restored cluster activated v2 by itself, and the merge left the rollback out as replaced by "a later command".

**Cause.** Every change of an alias's versions got the current [order](merge-order.md), also an activation that no command asked for.

**Fix.** Such an activation keeps the order of its staging, and wins a tie with that. An activation after `activate` still gets
a new order. Giving it the next position instead was rejected, because an abort right after the staging has that one.

**Cost.** A rollout that 0.4.0 staged has no order to keep, and behaves as before.

**Test.** `test_resumed_rollout_replaces_no_lost_rollback`.

**Open.** A `rollout` or `rollback` that changes nothing records no order, so an earlier, lost rollout replaces it. Recording
one needs more than the table shows: a job's replay of an old `rollout` must not count, and the table knows no alias of a
version that only lost entries name.
