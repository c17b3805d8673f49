# An etcd member on an old copy of its disk lost commands (L4)

- **Found by:** a tester of the control plane.
- **Symptom:** That member and a lagging one formed a quorum, and an acknowledged `abort` was undone.
- **Cause:** Only etcd held the command, and an old disk looks like one that was merely stopped.
- **Fix:** etcd can still lose the write, but the store has the command, and each term compares the two. See [the
  recovery](bug-etcd-recovery-loses-commands.md).
- **Cost:** That of the recovery.
- **Test:** `tests/test_etcd_loss.py::test_commands_that_reached_no_server[old disk]`.
