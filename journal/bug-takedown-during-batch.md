# A running batch returned a blocked item (W8)

**Found by** a tester of the query path: a batch of 10,000 queries returned the item 10 s after `blocklist add` had exited with 0.

**Cause.** A call pins its routes, and with them the blocklist. The router confirmed a list when new calls used it.

**Fix.** Before a call ends, the engine compares its list with the current one, and runs the requests whose responses hold a
blocked item again, on the pinned version. The router reports the lowest sequence number of its threads. Restarting the whole call
was rejected, because frequent takedowns would starve a long batch; so was waiting for it, which would fail the takedown.

**Cost.** One hash lookup per hit, on the event loop, for each call that spans a change of the list. A response that is complete may
still be in a buffer or the network when the command exits.

**Test.** `EngineTakedownTest.RunningCallOmitsTheItemAndKeepsItsEpoch`.
