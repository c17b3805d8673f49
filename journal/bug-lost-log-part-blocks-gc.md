# One lost part of a withdrawn upsert's log blocked `gc`

- **Found by:** a tester of the guards against undoing upserts.
- **Symptom:** `gc` failed with "the cluster may use another store" for as long as the table listed the log.
- **Cause:** `gc` took any missing referenced blob for a sign of another store.
- **Fix:** That check is removed. The controller proves that it shares the store by finding the lock of `gc`, and `gc` still
  compares the manifest of every version in use.
- **Failed attempt:** Letting the controller omit lost parts would put thousands of store requests into one call.
- **Cost:** A 0.2.0 controller checks no lock, so with it a copy of the store that lacks only the blocklist is not noticed.
- **Test:** `test_gc_ignores_a_lost_part_of_a_withdrawn_log`.
