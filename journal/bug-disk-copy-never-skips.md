# A returning server copied every missed entry

Found by a tester of the system's limits and a reviewer of the design. The copy filled the disk and never freed it. With
30 ms of store latency, it never caught up.

**Cause.** The copy read one entry at a time, and moved to a checkpoint only once it had reached that position.

**Fix.** It skips to the checkpoint unless the next entry is in memory, and reads 32 entries at once. On a full disk it
drops a copy that a verified checkpoint in the store replaces entirely.

**Cost.** A returning server no longer holds the single entries before that checkpoint.

**Test.** `ReturningNodeSkipsTheEntriesThatACheckpointReplaces` and `FullDiskDropsWhatTheStoresCheckpointReplaces` in
src/change_log/storage/backup_test.cc.
