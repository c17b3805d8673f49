# An acknowledged activation was lost with all disks (L5)

- **Found by:** a tester of the control plane.
- **Symptom:** `rollback` exited with 0 during a store outage. After the loss of every disk the bad version was active,
  and the epoch was used again.
- **Cause:** The table of an activation was saved in the background.
- **Fix:** `WaitForRollout` reports `active` only once the store has the epoch, and the command itself waits for the
  store too.
- **Cost:** One store write before a rollout returns. During an outage a rollback takes effect but waits, and exits with
  75 after 45 s; if all disks are then lost, that unacknowledged epoch is used again.
- **Test:** `tests/test_etcd_loss.py::test_rollback_is_acknowledged_only_when_the_store_has_it`.
