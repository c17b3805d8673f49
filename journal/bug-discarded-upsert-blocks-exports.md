# An upsert that a rollback discarded got right exports rejected

**Found by** a tester of the upsert guards. After `rollback --past-upserts --discard-upserts` of a wrong price, every export
with the right price was rejected for 7 days.

**Cause.** The log stayed in force. The export had the value that the upsert replaced, and the rollback target had a third
one, which looks like a newer value.

**Open.** A failed attempt applied that log only to the items that the active version's upserts changed too, until the next
full build. A tester of the upsert guards showed that it lost data: a log has no write of an equal value and no row of a
refresh, so a stale export undid a change that had been repeated in either way. The rollback of a refresh also brought the
refusal back. The attempt was undone, because a loss is worse than a refusal.

**Rejected.** Dropping the log would accept a stale export after the upsert has been repeated on the target, or after a newer
export has included it. A fix needs the values that the upsert set, which the log lacks. Ignoring the log only until the next activation
would help no cluster with frequent upserts, and would let an item return that it deleted and that the rollback target never had.

**Tests.** `test_export_is_accepted_after_a_discarding_rollback` (expected to fail),
`test_rolled_back_upsert_is_protected_once_it_is_repeated` and `test_rolled_back_upsert_is_protected_once_an_export_has_it`
in `tests/test_catch_up_rollback.py`.
