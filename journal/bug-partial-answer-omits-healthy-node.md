# A partial answer omitted the shards of a healthy node

**Found by** one failure of `test_shard_without_a_replica[pause]` on a loaded machine.

**Cause.** The query gave up on a paused node at half its timeout, and restarted on a newer table. That time had then
passed, so any node that took longer than the hedge delay counted as silent.

**Fix.** A restarted query waits for half of the time that remains.

**Cost.** Beside a paused node, such a query can take three quarters of its timeout.

**Test.** `EngineTest.PartialQueryThatRestartsLateStillWaitsForRunningNodes`.

**Later rounds.** A tester of the clients found the same omission in a second pass of `group_limit`, which starts after
that time too. `EngineTest.LaterRoundsOfAPartialQueryStillWaitForRunningNodes` shows it.

The first fix let every round wait for half of the remaining time. A tester of the router then saw partial queries on cells
time out beside one paused node: each round waited for that node again, and no timer ended the wait. The limit now belongs
to the node, not to the round. A query abandons a node halfway from the start of its silence to the deadline, and not
before half of its own time. `EngineTest.LaterRoundsOfAPartialQueryCountTheEarlierSilenceOfANode` shows it.
