# `lockstep etcd` removed a healthy member, and could not replace two (O19)

- **Found by:** a tester of recovery.
- **Symptom:** With `--wal-dir` a plain restart removed the member for good. Two of five members that had lost their
  disks waited for each other.
- **Cause:** The log was looked for only in the data directory, and a replacement required every other member to run.
- **Fix:** The log is looked for in `--wal-dir`, and a log without its data directory, or the reverse, is refused.
  Waiting members remove all their old ids and then join one at a time, each with the members that exist then.
- **Cost:** The second member joins at least 5 s after the first, which etcd requires.
- **Test:** `tests/test_etcd_members.py`.
