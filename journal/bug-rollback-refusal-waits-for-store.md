# The refusal of a rollback waited for the store

**Found by** a tester of the upsert guards. With a silent store, the `rollback` of a catch-up printed nothing for 40 s, and was
then refused without a word about the store.

**Cause.** The table did not tell a loss that a comparison had found from an assumed one, so every refusal compared again.

**Fix.** The rollback target records a found loss (`lacks_upserts`), and that refusal reads nothing. If a comparison is needed and
fails, the refusal names its error.

**Open.** The table has no comparison if an earlier release activated the catch-up, if an upsert was withdrawn or discarded during its
hold, or if the store failed during its validation. Only the store can show that such a rollback loses nothing. A timeout would refuse
right rollbacks on a slow store, and so lead the operator to `--discard-upserts`.

**Test.** `test_refusal_of_a_rollback_does_not_wait_for_the_store`; the case with a withdrawal is an expected failure.
