# `--inherit-other-blocklists` inherited nothing after a takedown (L15)

- **Found by:** a tester of recovery.
- **Symptom:** A new cluster got one takedown, was restarted with the flag as advised, and served the earlier cluster's
  blocked items.
- **Cause:** Any record in the cluster's own log was taken as proof that it had inherited.
- **Fix:** The inheritance adds to the cluster's own list, and has a request id, so its receipt is the proof.
- **Cost:** None.
- **Test:** `tests/test_new_cluster.py::test_inherits_once_also_after_a_takedown`.
