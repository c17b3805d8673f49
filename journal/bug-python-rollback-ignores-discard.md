# Python's `roll_back` ignored `discard_upserts` without `past_upserts`

**Found by** a tester of the clients. The call withdrew only the last upsert, returned, and left the bad version active.

**Cause.** The argument was read only with `past_upserts`. The command refuses that combination.

**Fix.** It raises `ValueError`.

**Test.** `test_python_rollback_refuses_discard_upserts_without_past_upserts`.
