# A rollout waits a minute for a mirror that never prefetches

Open. Found by a tester of placement, on three nodes with 1.42 times the steady memory. The first trim followed the first
prefetch after 60 s instead of under 7 s if the store was unreachable for 12 s meanwhile, or if a mirror ran 0.4.0. That
is within the documented limit, and no query failed, but the awaited segments were still missing from the disk cache.

**Cause.** One mirror reads each segment from the store, and the others poll it for `kPrefetchStoreDelay` while they
report `is_prefetching`. After one failed task, `SegmentPrefetcher::RunStep` starts no other, even once the store has
recovered. A node of 0.4.0 starts none at all.

**Fix.** None was tried. A node could retry a failed task, and wait only for mirrors that are prefetching or hold the blob.

**Test.** `PrefetchTest.SegmentThatMirrorsWaitForIsFetchedAfterTheStoreRecovers`, an expected failure. It covers the
missing retry, but neither the other mirrors' wait nor a mirror of 0.4.0.
