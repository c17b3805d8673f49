# A restarted node could not replay items that were deleted long ago

Found by a tester of memory limits. Under a limit of 64 MiB, 400,000 items were written and deleted, and a second alias then took the free memory.
A restarted node lost replicas and stayed unready.

**Cause.** The entries after a checkpoint are replayed in order, so a replay needed the peak memory of the past. Admission counts only the present.

**Fix.** A replay that is short of memory starts again in two passes. The first finds each item's last deletion, and the second skips the changes before it.
It fails if it does not reach a deletion for which it skipped a change, since the passes may read different sources. Only this attempt reports a shortage.

Reserving the past peak would refuse versions that fit. A checkpoint before each admission would put the store on the path of a rollout, and runs of a checkpoint still repeat an item.

**Cost.** None for a replay that fits. Otherwise two further reads of the log, and a table of the deleted ids outside the index memory, checked against the process's free memory.

**Test.** `test_replay_needs_no_memory_for_deleted_items`.
