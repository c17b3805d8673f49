# The search for the log's end delayed a failover on NFS

**Found by** a tester of the fixes to the log, with a model of NFS that adds 10 ms per round trip. Writes resumed 10.3 to 10.7 s
after a leader's death, against 3.6 to 3.8 s before the search replaced the listing.

**Cause.** The search probes about 2,170 absent keys. Each took five round trips, four of them to revalidate the key's
directories, and only 16 ran at a time. A follower repeated the search at each poll that found an entry.

**Fix.** A miss revalidates only the key's own directory, unless that is missing too. 64 probes run at a time. A follower that has
reached the end once probes about 190 keys. Writes now resume after 3.7 and 4.4 s in the same model, on a busy machine.

**Cost.** A search still takes about 70 sequential round trips. No real NFS server was measured.

**Tests.** `DirectoryStoreTest.MissingObjectOpensNoOtherDirectory`, `LogEndSearchTest.ShortSearchFindsTheEndOfConsecutiveEntries`.
