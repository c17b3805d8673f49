# A replay buffered the stream without a limit

Found by a tester of the system's limits. A node that replayed a checkpoint from a slow store, beside 50,000 changes a second, took 1.6 GB for 185 MiB of index.

**Cause.** It kept every entry that arrived during the replay, parsed, and counted none.

**Fix.** The buffer holds the last 16 MiB of serialized entries. If it has dropped one that the replicas lack, the replay continues from their position.
Replayed changes stay uncommitted until the last pass, because a snapshot would keep the sources of every compaction in between.

**Cost.** Entries beyond the buffer are read a second time, from memory or from the node's disk.

**Test.** `ChangeApplierTest.CatchUpReadsAgainWhatExceedsItsBuffer`.
