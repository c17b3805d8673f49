# A new leader trusted the upsert checks of release 0.2.0

**Found by** a tester of the upsert guards and a tester of the operator's tools. Deleted items returned after an upgrade
in three ways: `rollback` undid a catch-up that a 0.2.0 leader had activated, or had only held, and `activate` accepted a
held export that lacked a deletion outside the sample.

**Cause.** That leader compares a version with only a sample of the upserts, and never with the rollback target. The new
leader took its `included_upserts` and `activated_upserts` for complete comparisons.

**Fix.** The new leader drops both, so `activate` compares again, and a rollback is refused without evidence. A rollback
that would be refused only for the upserts of the activated version first compares that version with its target.

**Cost.** That rollback reads the store, and needs `--discard-upserts` while the store is down. So does one whose catch-up
has a recomputed attribute, because 0.2.0 does not record withdrawals. A full rollout that is staging during the upgrade is
held if there are upserts, and needs `activate`.

**Two more holds.** A tester of the upsert guards showed losses after a 0.2.0 leader, elected between two new ones, had repeated
`rollout --hold`, and after its `--hold --discard-upserts`, which also covered later upserts. The leader checkpoint now
has `included_upserts`, which shows the repetition, and the new leader clears that flag, so `activate` needs it again.

**Open.** The log that 0.2.0 replaced last counts as withdrawn for 7 days, so the rollback of a later catch-up gets no
tolerance for recomputed values of its items. The table shows neither the upserts that 0.2.0 withdrew nor what its sampled
comparison missed. For the same reason, a rollback from that activation cannot be reversed by another. The comparison before
a refusal has no deadline, and waited 40 s for a silent store. No fix of these was tried.

**Tests.** Those with `previous_leader` in `tests/test_catch_up_rollback.py`, and
the last three of that file, which are expected to fail.
