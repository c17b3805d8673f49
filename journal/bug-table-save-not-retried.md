# A failed save was never retried, and a hung one kept a server stale (W11)

**Found by** a tester of the control plane. A disk that refused writes for 2 s kept its old blocklist for good. A server whose
`fsync` hung served a withdrawn version and stayed ready.

**Cause.** The table and the blocklist were marked as saved before the write, and written under the lock that orders tables.

**Fix.** `TableSaver` writes both in its own task, and retries with a backoff. A new epoch or list waits for one attempt, for at most
1 s, and not at all behind a write that has already hung that long. Becoming unready was rejected: clients with an open connection
would still get the old version.

**Cost.** One thread per saver. With a broken disk, a restart begins from an older table; the router then asks the nodes and the store
before it answers.

**Tests.** `SavedTableTest.FailedWriteIsRetried` and `StalledDiskKeepsNoEpochFromApplying`.
