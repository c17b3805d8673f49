# An interrupted `gc` left its lock

**Found by** a tester. After Ctrl-C or SIGTERM, the next `gc` was busy for 5 minutes, and builds waited as long.

**Cause.** The signal ended the process before it deleted its lock.

**Fix.** After the first signal, the locked store fails reads and deletions, but still writes. `gc` thus restores the names that it has
deleted and not yet checked with the cluster, and then releases the lock. It looks for the leader before it takes the lock, so a signal
ends that wait at once. A second signal kills it, and the lock then expires. A tester of the fix showed that GNU `timeout` sends two
at once, which left the lock in 7 of 100 runs. Every command now ignores the repetitions of the first second.

**Rejected.** Deleting the lock in the signal handler would let a second `gc` take the blobs of those names for orphans.

**Cost.** One more status request. The exit waits for the request in progress.

**Tests.** `test_interrupted_gc_releases_its_lock`, `ShutdownDeathTest.OnlyALaterSignalEndsTheProcess` and
`StoreLockTest.StoppedCollectorOnlyWritesAndKeepsTheLockUntilItIsDestroyed`.
