# `restore` failed for good if its longest source lacked the newest checkpoint

Found by a tester of the operator's tools. The store was lost within 12 s of a checkpoint, before any server had copied
it. The leader, or a server with a full disk, named that checkpoint, and `restore` blamed the store.

**Cause.** Each source's log was read only from the checkpoint that the source named, and the first error ended the call.

**Fix.** A log is read from the newest checkpoint that any process or the store holds. A source whose log has a gap is
tried again after the others. A new leader keeps the last entries that it has read, since no follower may have them.

**Cost.** If an entry is lost everywhere and a process holds later ones, `restore` names it and exits with 1 until that
process restarts.

**Test.** `RestoreUsesAnOlderCheckpointThanTheLongestSourceNames` in src/change_log/storage/backup_test.cc.
