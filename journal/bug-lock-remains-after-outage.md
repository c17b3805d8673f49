# `gc` left its lock after a short outage of the store

- **Found by:** a tester who checked recorded histories.
- **Symptom:** A directory store was read-only for 2 s as `gc` ended. It exited with 0, and builds waited for 5 minutes.
- **Cause:** The lock was deleted once, and the error ignored.
- **Fix:** The deletion is repeated for 10 s, and a warning names a lock that remains.
- **Cost:** A build or `gc` whose store has failed exits 10 s later.
- **Test:** `StoreLockTest.ReleaseOutlastsAShortOutage`.
