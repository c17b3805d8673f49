# `remove-node` was refused for a dead router with the name of a live node

**Found by** a tester of recorded histories. A server was replaced within its lease. Every takedown then exited with 75 and asked for a
`remove-node` that failed with "node is live".

**Cause.** The new router kept the key `NAME@ADDRESS`, so the dead one was never renamed. The command removed it, then failed on the node,
which discarded the update.

**Fix.** A router is renamed when any report has its name, under whichever key. For an absent router and a live node of one name, the
command removes only the router. It costs nothing.

**Tests.** `RouterThatIsReplacedWithinItsLeaseIsListedWithItsAddress`, `AbsentRouterWithTheNameOfALiveNodeCanBeRemoved`.
