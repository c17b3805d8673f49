# A split build accepted another model from the worker of a small shard

Found by a tester of builds: the worker of 0.5% of the rows read the old model's vectors, and answers merged both.

**Cause.** `prepare` kept 1,024 rows of its whole input, and fewer than 9 common ids passed. The median over a worker's
whole input also hid one wrong shard.

**Fix.** Each step also keeps 16 rows per shard. A worker is judged shard by shard, and by any number of common ids.
Workers with disjoint rows after a `prepare` without ids are [compared by their vectors](bug-split-workers-with-disjoint-rows.md).

**Cost.** 8 kB more per shard and distinct input, at dimension 128.

**Test.** `test_worker_with_a_small_shard_needs_the_space_of_prepare` and the next test in tests/test_split_builds.py.
