# The simulation did not check the replicas of a delayed activation

**Found by** a review of changed tests.

**Cause.** The checker judged a delayed activation by the logged table. The committed table takes its placement from the current one, and nothing checked that.

**Fix.** Each active segment must stay routable on every node that had it so in the logged table and still has that assignment. A refill is exempt, because its placement may be later than etcd's.

**Test.** With `KeepRoutableReplicas` disabled, the new check fails in `SimulationTest.KeepsThePromisesWithTwoAliases` at seed 1, and in `KeepsThePromises` at seed 30.
Seeds 1 to 90 of the latter pass on the unchanged product.
