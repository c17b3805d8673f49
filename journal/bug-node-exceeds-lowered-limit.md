# A node exceeded the limit that it had just lowered (O11)

**Found by** a fault run under memory pressure: `status` showed index bytes 1.2% above the limit (P7). A tester of the
control plane repeated it with nodes that could allocate only half of the next version.

**Cause.** After a failed allocation, a node lowers its limit to the memory that it finds, while running fetches and merged lists
still hold reservations. `status` also took the limit from the table and the bytes from a newer report.

**Fix.** The node starts no load above the lowered limit, and the limit that it reports falls only as those reservations end.
`status` takes both figures from one report. The configured limit was never exceeded.

**Cost.** The controller learns the final limit when the running fetches have ended.

**Test.** `ReconcilerTest.LoweredLimitCoversRunningFetchesAndMergedLists`.
