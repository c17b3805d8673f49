# One slow reply stopped all hedges to its node

**Found by** a developer of the nodes' staging, on three servers with one dead. A server sent no hedge for 13 s, and every straggler took 100 ms.

**Cause.** A hedge waits for three times its target's recent excess time, and that estimate changed only with a reply. A server prefers its own
node, so after one reply from a stall its peer got neither a first attempt nor a hedge.

**Fix.** The estimate halves in every 250 ms without a sample. **Cost:** none measured.

**Test.** `DispatcherTest.HedgesToAPeerWhoseLastReplyWasSlow`.
