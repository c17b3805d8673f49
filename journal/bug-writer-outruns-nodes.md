# One fast writer made answers stale without bound, and then failed searches

**Found by** a tester of the core. One writer with one request of 2,000 tag updates in flight made 92% of the answers over a second stale, by 14 s after 25 s,
and `blocklist add` exited with 75. After about a minute, nodes skipped to different checkpoints, and searches failed because no position was common to all shards.

**Cause.** The leader admitted writes by memory alone. Storing a change is cheaper than applying it.

## Options

Only the last was built.

- **The leader, from the nodes' reports.** They arrive once a second, so the lag would be several seconds.
- **The leader, from its followers' reads.** It sees at most eight nodes, and cannot tell whether a slow one is a shard's last replica.
- **A fixed lead in the router.** After each wait the writer sends for the whole lead, so the lag is the lead times the ratio of the two rates.
- **An adaptive lead in the router.** The router knows the position at which it answers within milliseconds, and every write passes one. A write waits for the
  router's writes that were acknowledged more than the lead ago. The lead starts at 300 ms, halves for each write that takes over 500 ms to become visible, and grows by 1 ms otherwise.

**Result.** In the tester's two cases, 0 of 425 answers were over a second stale (at most 0.2 s), the takedown took 0.3 s, and no search failed. Tag updates had also become cheaper by then.

**Cost.** If all replicas of a shard stop applying the log while they stay reachable, writes wait once for up to 5 s.

**Limits.** The fastest replica of each shard sets the rate. A writer whose single writes take over 5 s to apply is slowed, but can still outrun the nodes.

**Tests.** `WritePacerTest` and `WriteForwarderTest.DelaysAWriteWhileAnEarlierOneIsNotVisible`.
