# A new server loaded nothing while the store was down

Found by a tester of the operator's tools. The outage began within seconds of a checkpoint. Release 0.4.0 was not affected.

**Cause.** Nodes copy a checkpoint 6 to 12 s after its announcement, so none had it. A joining follower read from the
announced checkpoint, and fell back only to the store's choice, never to the one that its peers had.

**Fix.** If the announced checkpoint fails too, the follower asks the nodes for theirs.

**Cost.** Up to one request to each of a few nodes, after a failed read.

**Test.** `LogFollowerTest.EmptyDiskReplaysFromANodeThatLacksTheAnnouncedCheckpoint`.
