# Writes stayed refused until a restart, and a tag write exceeded the limit

Found by testers of the system's limits and of the log. After one write of 30,000 vectors to 48 `ivf` shards, nodes refused all writes although the indexed
rows needed half of the limit. One tag for 200,000 items with 40 tags each took 449 MiB under a limit of 268.

**Causes.**

1. A compaction took the buffers of all shards or none, and an older segment only together with all newer ones.
2. The copy of a buffer was estimated with the buffer's unused capacity, which for string ids is most of it. The buffer's earlier copies stayed counted
   after their snapshots were gone. A test with 3 MiB for changes stopped at 3,000 rows, which take 350 KB once compacted.
3. The leader counted the added tag, but a node stores the item's whole list.

**Fix.** If the due copies do not fit, a compaction takes the oldest buffers that do, and then the one segment with the most deleted rows
(`partial_compaction.cc`). A buffer's copy is estimated by its rows, and each allocation counts until it is freed. Nodes report the mean size of a row's tags,
and the leader adds it to each change that copies them.

**Cost.** Under pressure a shard has more segments, which each cost a query some microseconds. The tag write above is now refused, although its indexed result would
fit; in several writes it is applied.

**Tests.** `LiveShardTest.CompactsInPartsThatFitInTheMemory`, `MemoryAdmissionTest.ChangeOfOneTagCostsAllTagsOfItsRow`, `tests/test_replay_memory.py`.
