# An acknowledged activation was lost with all disks (L5)

- **Found by:** a tester of the control plane.
- **Symptom:** `rollback` exited with 0 during a store outage. After the loss of every disk the bad version was active,
  and the epoch was used again.
- **Cause:** The table of an activation was saved in the background.
- **Fix:** `WaitForRollout` reports `active` only once the store has the epoch, and the command itself waits for the
  store too. An unacknowledged epoch may have been served, so a recovery skips 1,000,000 epochs if no process has the
  store's. A table that a process first read from etcd does not count, because etcd may be a backup that agrees with
  the store. At first it skipped none while a node was silent, which repeated an epoch when one host stayed down.
- **Cost:** One store write before a rollout returns. During an outage a rollback takes effect but waits, and exits with
  75 after 45 s. Epochs are not consecutive after such a recovery, or after an election in which only processes with new
  disks answer, which first waits up to 10 s for the listed nodes.
- **Test:** `tests/test_etcd_loss.py::test_rollback_is_acknowledged_only_when_the_store_has_it`,
  `test_epoch_of_an_unacknowledged_rollback_is_not_reused`, and
  `tests/test_restored_tables.py::test_restore_of_etcd_does_not_reuse_an_unacknowledged_epoch`.
