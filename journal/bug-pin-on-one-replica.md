# The loss of the one replica that was ahead failed queries

Found by the long form of the soak test, in the sixth of eight rounds. A server was killed just after a write of 300,000
vectors, and a query failed on all routers with "no reachable replica has log position 3822".

**Cause.** Routers pass over the replicas that lag by 150 ms. Nodes need seconds for a large write, and finish seconds
apart, so the pin rose to an entry that only the fastest had. A pin never decreases, and that server was the one killed.

**Fix.** With three or more reachable replicas of a shard, the pin is an entry that at least two have.

**Cost.** Two of three replicas that lag, and still answer pings, now hold back the position.

**What remains.** With two reachable replicas, the pin still follows the faster one, because a paused replica would
otherwise delay every write's visibility. If that one is then lost, queries wait for the other, and fail if it needs over a second.

**Test.** `PinningTest.LossOfTheOnlyReplicaThatIsAheadFailsNoQuery`. `LossOfTheFasterOfTwoReplicasFailsNoQuery` is an expected failure.
