# One lagging node blocked every upsert

- **Found by:** a tester who checked recorded histories.
- **Symptom:** A node with a lease could reach neither the store nor its peers. An upsert waited for it without a limit,
  while a full version activated.
- **Cause:** Only a replica that is not warm made a node count as loading, and a replica stays warm while it lacks a
  staged delta. The wait for deltas had no exception for a lagging node.
- **Fix:** Missing deltas of a staged version count as loading. The activation does not wait for the only such node after
  10 s, if the others carry the peak and have `--min-replicas`. Its replicas then stop being routable. A tester of that fix
  found that a lagging server still blocked through its router, which is now not awaited either, unless it is the only one.
- **Cost:** Until the next table, routers fail over from that node. That server's router is unready until it has the version.
- **Test:** `UpsertsTest.DoesNotWaitForOneLaggingNode`, `UpsertsTest.DoesNotWaitForTheRouterOfALaggingServer`.
