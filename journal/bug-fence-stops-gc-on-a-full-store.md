# `gc` freed no full store after a change of leader

**Found by** a tester of backups. On a bucket 5% above its quota, each `gc` failed at the sixth entry, and takedowns kept failing.

**Cause.** `gc` overwrites the first entry of a term with a fence. The store refused that write unless the earlier
entries had freed enough, and `gc` stopped before all later entries and all parts.

**Fix.** `gc` deletes replaced parts before entries. If the fence is still refused, it writes an empty object, which keeps
the key in use. Its second pass over the log replaces that with the fence. Two other remedies can lose a write:

- Skipping the entry breaks the ascending order. A deposed leader whose log ends there would find its end intact, and
  append at a freed key.
- Deleting the entry, and writing the fence later, frees the key for a deposed leader's delayed append.

The new test also showed that a bucket that refuses empty objects stopped `gc` at its lock: HTTP 507 is `UNAVAILABLE`,
and `gc` freed the log without the lock only after `RESOURCE_EXHAUSTED`. It now does so after both.

**A store that refuses an empty object too** still stopped `gc` there. Since `gc` deletes in batches, a new writer and a follower look for a
later checkpoint, and no longer rely on the ascending order. `gc` therefore now skips that entry, and its next pass writes the fence.

**Cost.** On S3, each refused write takes one `--retry-period`.

**Test.** `test_gc_frees_a_full_store_after_a_change_of_leader` and `test_gc_frees_a_full_store[entries-False]`.
