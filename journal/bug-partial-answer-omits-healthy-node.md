# A partial answer omitted the shards of a healthy node

**Found by** one failure of `test_shard_without_a_replica[pause]` on a loaded machine.

**Cause.** The query gave up on a paused node at half its timeout, and restarted on a newer table. That time had then
passed, so any node that took longer than the hedge delay counted as silent.

**Fix.** A restarted query waits for half of the time that remains.

**Cost.** Beside a paused node, such a query can take three quarters of its timeout.

**Test.** `EngineTest.PartialQueryThatRestartsLateStillWaitsForRunningNodes`.

**Later rounds.** A tester of the clients found the same omission in a second pass of `group_limit`, which starts after
that time too. Every round now waits for half of the time that remains, and not again for a replica that the query has
given up on. `EngineTest.LaterRoundsOfAPartialQueryStillWaitForRunningNodes` shows it.
