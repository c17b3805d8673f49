# A store that blocks hung a repair

Found by a tester of the guards, with a model of a hard-mounted NFS directory whose server is down.

**Cause.** A repair reads ranges from its peers and from the store at once. A range returned to the others only when its
read failed, and a read of such a store never returns.

**Fix.** Each read of the store runs on a thread that the fetch can abandon (`TimedStoreReader`). Peers continue a range
after 1 s without a byte, and the store is then left out for a minute. As the last source, it gets 30 s, after which the
load asks the peers again. At most 32 abandoned threads exist.

**Cost.** One more thread per range of 16 MiB.

**Test.** `BlobCacheTest.FetchesFromAPeerWhileReadsOfTheStoreBlock`.
