# Python's `roll_out` raised `BusyError` when it made the leader resume a lost cluster

- **Found by:** a tester of the fixes of recovery.
- **Symptom:** "expected_epoch is 0", for the first rollout after the loss of etcd and most disks.
- **Cause:** The resumption changes the epoch that the client has just read. Only the C++ client omitted an epoch of 0.
- **Fix:** Python omits it too.
- **Test:** `test_python_rollout_resumes_a_lost_cluster`.
