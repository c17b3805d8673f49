# A large write of vectors shed ordinary queries

Found by a tester of the system's limits. After one write of 400,000 vectors, two nodes shed queries at 300 QPS.

**Cause.** A node committed the entry as soon as it had applied it. The rows were then in buffers without an index, which
every search scores one by one, until the compaction thread had built their lists. A node that skipped to a checkpoint
did the same.

**Fix.** With over 8,192 uncommitted changes, a node compacts before it commits (`LiveShard::IndexUncommittedChanges`).
That also reindexes the columns that a large price file has changed. The trigger is the size of the entry, and not the
number of unindexed rows: otherwise a steady stream would wait for each merge of large tiers.

**Cost.** Such a write, and the writes behind it, become visible later by the time of the compaction.
[Takedowns do not wait](bug-large-write-holds-takedowns.md) for it. A node without memory for the copies commits as before.

**Test.** `LiveIvfSearchTest.RowsOfALargeWriteAreIndexedOnceTheyAreVisible`.
