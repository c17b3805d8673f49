# One large price file killed every server

Found by a tester of the system's limits. A write of 2M prices, 61 MiB in the log, ended every server that had 2 GiB to spare, and again at each restart. The
documented maximum of a write is 1 GiB.

**Cause.** A parsed change takes about 30 times its encoded size. The leader held the whole write parsed, and every follower parsed the whole entry twice. Admission
counted only the index memory of the result.

**Fix.**

- An entry and a write in the leader (`ChangeList`) stay serialized, and one change at a time is parsed.
- A node applies an entry outside the lock that publishes its state, so it goes on reporting and compacting. Queries see the entry only once all replicas have committed it.
- Nodes and routers report what they can still allocate. The leader refuses a write above 16 MiB unless four copies and its result fit in each of them, and four copies in itself.

Counting those copies against the index memory limit needs no report. But a node at 1.4 times its steady memory would then refuse a file that its machine can hold.

**Cost.** The leader parses each change up to four times more. Processes on one machine report the same free memory, so admission overestimates what they have together.

**Tests.** `test_no_process_holds_a_large_write_parsed`, `MemoryAdmissionTest.LargeEntryNeedsMemoryInProcessesWithoutItsShards`.
