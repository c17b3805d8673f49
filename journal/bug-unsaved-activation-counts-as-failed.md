# `activate` during a store outage counted as a failed rollout

- **Found by:** a tester of the operator's tools.
- **Symptom:** The version became active and the command exited with 75. A later `rollback` was refused: "failed and
  activated nothing".
- **Cause:** The timeout of the wait for the store was recorded as a refusal of the command.
- **Fix:** Only an error of the command itself is recorded, as for `rollout`. It costs nothing.
- **Test:** `tests/test_activation_without_store.py`.
