# A large write held takedowns

Found by an engineer, who extrapolated the leader's 10 µs per row of a price file to minutes for 1 GiB.

**Cause.** That guess named the wrong process. The leader validates on the caller's thread, and takedowns beside a write
of 2M prices took 0.1 s for the first 19 of its 23 s. One then took 3.2 s: the follower of each node applied the
entry on its own task, and received nothing meanwhile. The time grows with the write.

**Fix.** An entry of over 10,000 changes, and up to 64 MiB of entries behind it, are applied on another thread
(`cluster::EntryQueue`). The follower goes on, and the node adopts each blocklist at once. A search at an older position
already used the newest blocklist, and a router on another host was already ahead of the nodes, so no state is new.

**What remains.** The same takedown took 1.8 s, at a load average of 90 on 32 cores. Beside 8M prices, of which the
node held few, it took 6.5 s instead of 9.0, at a load average of 190. A takedown follows the write in
the log, so it still waits until the store and the nodes have received the entry, and the leader has parsed it once.
Those take time in proportion to its size too.

**Cost.** A node can hold 64 MiB more entries.

**Test.** `LogDispatcherTest.TakedownPassesALargeWriteAndEntriesKeepTheirOrder`.
