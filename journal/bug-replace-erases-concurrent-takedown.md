# `blocklist replace` erased a concurrent takedown (L6)

- **Found by:** a tester of the control plane.
- **Symptom:** `blocklist add` and `blocklist replace` without `--allow-unblock` both exited with 0, and the added item
  was served.
- **Cause:** The command compared its input with the list in one call, and replaced the list in another.
- **Fix:** The request has `replace_without_unblocking`, and the leader checks it under the lock of the update. The
  command does not set `replace` with it, so an older leader only adds the ids.
- **Cost:** None. An older leader does not refuse a truncated input, but unblocks nothing.
- **Test:** `tests/test_command_retries.py::test_controller_refuses_a_replacement_that_lacks_a_blocked_id`.
