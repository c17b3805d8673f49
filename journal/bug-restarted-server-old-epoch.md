# A restarted server answered from its old epoch (W4)

**Found by** a tester of release 0.2.0. Recorded histories had 18 such answers, although current nodes were reachable.

**Cause.** A router used its saved table until a newer one arrived, and a server with every shard needs no other node.

**Fix.** After its start or a silence of 4 s, a router asks the nodes for their table before it answers.

**Cost.** The first queries wait for that survey.

**Tests.** `ServerTest.ServerWithAnOldDiskGivesNoAnswerBeforeItHasItsPeersTable` and
`EngineTest.RouterWithoutRecentContactCatchesUpBeforeItAnswers`.
