# Nothing was repaired while a version was held

**Found by** a tester of the control plane. With a version held, a drained or dead node's replicas of the active version
were not replaced. `drain-node` of a dead node never returned. Without `--zone`, two missing hosts did not stop an
activation.

**Causes.** While a version was staged, the planner restored only `--min-replicas`. It released replicas only from live
nodes. The freeze compared the nodes' zone names, while the planner compared their failure domains.

**Fix.** Once staging has nothing left to start, the active version's replicas on lost and draining nodes are replaced in
free memory. A draining node that is lost gives up its replicas like a live one. The freeze uses the planner's domains.

**Cost.** After a failure during a rollout, the activation waits for one more wave if memory is free. A cluster without
zones now stops changes when two hosts are missing, as documented, until one returns or is removed.

**Tests.** `DrainsAndRepairsWhileAVersionIsHeld`, `DrainsADeadNodeAfterTheGracePeriod` and
`ActivatesNothingWhileTwoHostsWithoutAZoneAreMissing` in `src/controller/planner/planner_test.cc`.
