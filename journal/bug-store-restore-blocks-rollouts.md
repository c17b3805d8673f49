# After a restore of the store, no version could be rolled out (O17)

- **Found by:** a tester of recovery.
- **Symptom:** The store lacked the active version, and every version of its space was rejected, with any flag.
- **Cause:** The space check could not read its reference, and reported that as a fault of the candidate, which nothing
  overrides.
- **Fix:** The check uses the latest version of that space which the store still has. If it has none, the check has not
  passed, and `--accept-content-change` overrides that, as it does the content gate. A different space stays a
  rejection.
- **Cost:** None.
- **Test:** `tests/test_store_restore.py`.
