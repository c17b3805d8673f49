# A reserve for writes that saves no memory moves a third of the replicas

**Found by** a run of the peak hour on separate machines. Its rollout loaded 190 replicas instead of 144, left every node with four shards of each version in
irregular sets, and was not complete after 300 s. A query had 13.3 sub-queries.

**Cause.** A rollout takes the largest reserve for writes that it fits beside. The new version's shards were slightly smaller, so one reserve left room for four
replicas of each version, but not for the six and two of the shard groups. The general solver then found a placement that saved a few MiB. The window is narrow,
and other runs missed it. The cause is inferred: the run's reserve was not recorded, but a model cluster shows the same plan.

**Wrong guess.** The killed host had died before the second wave, so I first suspected the planning around a missing node. In the model, no time of death moved a replica.

**Fix.** If half of the reserve needs fewer loads, and under half a replica more on the fullest node, the rollout takes that.

**Test.** `PlannerTest.ReserveForWritesThatSavesNoMemoryMovesNoReplica`: 206 loads before, 144 now.
