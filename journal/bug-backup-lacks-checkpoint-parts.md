# A live backup served nothing, and `gc` then deleted the only copy of its writes

Found by testers of the operator's tools and of the design. A checkpoint fell between the copies of `log/`, `parts/` and
`checkpoints/`. After the loss of all disks, `restore` exited with 0 and no node answered. If the entries were all there,
the cluster served until `gc` deleted them.

**Cause.** There were three definitions of the log. The leader started at the newest stored checkpoint, followers at the
announced one, and `gc` trusted the announced one. None looked at the parts.

**Fix.** `ChooseCheckpoint` is the one definition; see [checkpoint-choice.md](checkpoint-choice.md).

**Cost.** Opening the log takes one request per part, 16 at a time. `gc` and `restore` read a whole checkpoint. A leader
whose only checkpoint lacks a part now waits for `restore`, where it used to take writes that no new node could replay.

**Test.** `BackupPropertyTest` and `DamagedLogTest` in src/change_log/storage/backup_test.cc, and
tests/test_live_backups.py, which uses `cp`, `tar`, MinIO and a store of 0.4.0.
