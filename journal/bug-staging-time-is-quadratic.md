# Staging time grew with the square of a node's replicas

Found by a test with 4,096 shards, which was then reduced from three replicas to one.

**Cause.** A node's step takes about 12 µs per assigned replica, and started only as many loads as it has fetch slots, two
in that test. Each change of a replica's state started the next step, which holds the lock that loads need. The leader also
searched a node's report once for each of its replicas.

**Fix.** Segments under 4 MiB share a slot, as far as keeps a node's steps at 128 per slot. Larger ones take longer to fetch
than a step does. After a step, the node pauses for three times its CPU time. The leader uses a binary search and a set.

With 4,096 replicas on each of three servers, on a busy machine, a node loaded 18 to 40 a second before, and 70 to 100 after.
The rest is about 8 ms of CPU time per replica, in the threads of its load, and was not analysed.

**Cost.** A node with dozens of replicas reacts about a millisecond later. The test takes about 4 CPU-minutes.

**Tests.** `ReconcilerTest.StepsDoNotGrowWithTheNumberOfSmallReplicas`, and three replicas in
`test_first_rollout_of_the_maximum_shard_count_ends_and_takes_writes`.
