# A drain or a rolling restart beside a large write fails searches

**Found by** a tester of [the fix for activations](bug-activation-beside-a-large-write.md). While the nodes of one shard applied 200,000 to 300,000 vectors, every replica of another shard was
drained or restarted in turn. Searches failed for 1.4 to 7.3 s, until the write was applied.

**Cause,** by reading. The routers' position stays at that of the lagging shard, and a moved or restarted replica has no state before its first position. The planner releases the old replica
once the new one is warm, and a restarted node is ready although no router can pin its position.

**Open; no fix was tried.** The planner must keep a leaving replica while its successor's `first_log_position` is above the position of the slowest shard. A node cannot tell from its own log that it is
ahead of the routers, so its readiness needs their position.

**Test.** `LogStateTest.DrainKeepsItsReplicasUntilRoutersCanPinTheirSuccessors` is an expected failure. The restart has none.
