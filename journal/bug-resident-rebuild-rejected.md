# An upsert rejected a held rebuild that was still resident

Found by a tester of recent fixes: the reason named a withdrawn upsert, although nothing was rolled back.

**Cause.** The resident entry kept the `source_upsert_count` of its first admission, which referred to another active
version.

**Fix.** Each admission updates the count.

**Test.** `test_upsert_does_not_reject_a_held_resident_rebuild` in tests/test_rebuild.py.
