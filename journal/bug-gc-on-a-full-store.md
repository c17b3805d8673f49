# `gc` could not free a full store

Found by a tester of the system's limits. Writes and takedowns stayed down.

**Cause.** `gc` first asks the leader which versions are in use, and the leader answers after an append.

**Fix.** If that fails, `gc` deletes the replaced objects of the log, which needs no leader, and asks again. If it fails
again, `gc` plans from the table in the log, and deletes the names of unused versions. Their blobs follow only after the
leader has confirmed that, as before.

**Cost.** Each failed call takes 10 s. If no log object is old enough, and the names free less than the leader's pending
entry needs, the operator must still free some space.

**Test.** `test_gc_frees_a_full_store` in tests/test_store_limits.py.
