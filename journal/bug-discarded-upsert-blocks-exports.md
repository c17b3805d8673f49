# An upsert that a rollback discarded got right exports rejected

**Found by** a tester of the upsert guards. After `rollback --past-upserts --discard-upserts` of a wrong price, every export
with the right price was rejected for 7 days.

**Cause.** The log stayed in force. The export had the value that the upsert replaced, and the rollback target had a third
one, which looks like a newer value.

**Fix.** While the active version derives from the target of that rollback, the log applies only to the items that the active
version's upserts changed too. The next full build restores it for all items.

**Rejected.** Dropping the log would accept a stale export after the upsert has been repeated on the target, or after a newer
export has included it.

**Cost.** One field in the table, and one more read of the active version's log. The refusal remains for an item that
the target's upserts changed, because a log does not tell a repeated change from another.

**Tests.** `test_export_is_accepted_after_a_discarding_rollback` and `test_rolled_back_upsert_is_protected_once_an_export_has_it`
in `tests/test_catch_up_rollback.py`.
