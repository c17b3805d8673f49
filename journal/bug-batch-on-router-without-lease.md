# A running batch returned items whose takedown only the nodes had confirmed

**Found by** a tester of recorded histories. A router was cut off from etcd and S3. Its batch ended 2.2 s after `blocklist add` had exited
with 0, and held the items.

**Cause.** The nodes protect only later sub-queries, and the router checked its collected hits against the list that it had loaded.

**Fix.** Reply frames carry the sequence number of the node's list. When the first or the last reachable node announces a list that the
router lacks, the queries started so far are marked. Unless the router has loaded that list when the call ends, they run again.

**Cost.** Such a call can take twice as long, also on a router that merely loads a list later than a node. One that would run a fifth
time fails with `UNAVAILABLE`.

**Tests.** `RunningCallOmitsAnItemThatOnlyTheNodesBlock`, `NodesWithDifferentListsRepeatNoLaterQuery`.
