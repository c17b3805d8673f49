# A large write of vectors shed ordinary queries

Found by a tester of the system's limits. After one write of 400,000 vectors, two nodes shed queries at 300 QPS.

**Cause.** A node committed the entry as soon as it had applied it. The rows were then in buffers without an index, which
every search scores one by one, until the compaction thread had built their lists. A node that skipped to a checkpoint
did the same.

**Fix.** If an entry brings a node over 8,192 vectors, or as many changes that reach a sixteenth of its rows, the node
compacts before it commits (`LiveShard::IndexUncommittedChanges`). The trigger is the size of the entry, and not the
number of unindexed rows: otherwise a steady stream would wait for each merge of large tiers. It first counted all changes
alike, which the entries of a burst of 100,000 prices a second would have reached.

**Cost.** Such a write, and the writes behind it, become visible later by the time of the compaction.
[Takedowns do not wait](bug-large-write-holds-takedowns.md) for it. A node without memory for the copies commits as before.

**Test.** `LiveIvfSearchTest.RowsOfALargeWriteAreIndexedOnceTheyAreVisible`.
