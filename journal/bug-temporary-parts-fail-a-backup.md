# The backup command failed beside a large write

**Found by** a tester of backups. Beside price files of 1.2M rows, `cp -a store/clusters backup/` exited with 1, so the
documented command copied no version.

**Cause.** The [external sort of a checkpoint](bug-entries-parsed-whole.md) deleted its temporary runs from `parts/`,
between the listing and the copy. Before that change, only `gc` deleted there.

**Fix.** The runs remain. No checkpoint lists them, so `gc` deletes them with the entries that they were sorted from. A
prefix outside `clusters/` was rejected: it needs its own collection after a crash, and still fails a copy of the whole store.

**Cost.** Until `gc`, the store and its backups hold one more copy of the changes of each checkpoint above 96 MiB, and
more where over 64 runs were merged.

**Test.** `CheckpointWriterTest.SortsAnEntryThatExceedsItsBuffer`.
