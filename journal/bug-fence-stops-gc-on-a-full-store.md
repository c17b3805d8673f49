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

**Cost.** On S3, each refused fence takes one `--retry-period`. A store that also refuses an empty object still stops
`gc` there, unless the parts and the earlier entries free enough.

**Test.** `test_gc_frees_a_full_store_after_a_change_of_leader`, whose second case is the expected failure, and
`test_gc_frees_a_full_store[entries-False]`.
