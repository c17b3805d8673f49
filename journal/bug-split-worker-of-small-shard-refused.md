# The worker of a small shard was refused with the right model

**Found by** a tester of upserts. `prepare` had all 200,000 vectors, and the worker of a shard with 222 was refused.

**Cause.** The fix for [workers with disjoint rows](bug-split-workers-with-disjoint-rows.md) requires one sampled item per
worker, but `prepare` kept only 64 per shard. A worker with share s has none with probability exp(-s * sample size).

**Fix.** `prepare` keeps up to 32 MB of its input, with or without ids, in random order. A shard is compared with a prefix
in which it can expect 64 items, so only a small shard meets the whole sample.

**Cost.** The plan's sample is larger until the publication, and each worker reads it. The time was not measured. A part
that is too small for the sample still needs `--trust-space`, because nothing shows its space; the error now says so.

**Test.** `test_workers_of_small_shards_are_compared_with_a_sample_without_shards`.
