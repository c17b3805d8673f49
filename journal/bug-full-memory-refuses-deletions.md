# Full memory refused deletions

Found while fixing the replay of admitted writes. Once a node's memory was full, an item could be removed only by a takedown.

**Cause.** A deletion needs a mark in a versioned block, and the leader treated it like any other change.

**Fix.** A write that has only deletions may use half of the margin that other writes leave free. The marks take under 2 bytes for each row of a node, and a
compaction frees the written rows that they delete.

**Cost.** None measured. A write that mixes deletions with other changes is atomic, so it is still refused, and a Kafka partition still waits behind it.

**Tests.** `test_full_memory_accepts_deletions`, `MemoryAdmissionTest.OnlyDeletionsUseTheMargin`, `LogWriterTest.RefusalStopsWritesAndNotCommandsOrDeletions`.
