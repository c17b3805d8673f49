# `restore` replaced newer writes, exports and unblocks with older ones

**Found by** testers of the operator's tools, of the connectors and of recorded histories, and by a review of the design.

- `restore` during a producer's or Kafka's replay kept the replayed value, and raised the sequence past the newer ones.
- A second `restore` after a checkpoint put a lost write over a later one, or over a newer export.
- After two restores of one backup, the longer and older log won.
- Ids that had been unblocked were blocked again. After `gc`, a lost unblock was omitted.
- After `gc` in either log, lost writes were left out, with exit status 0.

**Cause.** A merge took the store's log for the later one, and its copies lost their origin. A checkpoint had the blocklist without positions.
The merge also skipped what the fork had truncated, although the versions that held those changes are never restored.

**Fix.** [Changes and takedowns keep their origin](merge-order.md). `restore` names each change that it leaves out, and then exits with status 1.

**Cost.** See there. An export that was read before a merge and not yet rolled out is refused, if the merge has added changes.

**Tests.** `MergeModelTest`, `LogRestoreTest` and `tests/test_restore_order.py`.
