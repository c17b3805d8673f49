# A rollback to the resident version hung after a node died

Found by a tester of the control plane. At 1.5 times the memory of one version, `rollback` waited for ever, and the bad
version kept serving.

**Cause.** The repair of the active version left some shards of the previous one with one replica. The rollback required
two, for which only its own activation frees memory.

**Fix.** A return to a resident version needs one serving replica per shard, and beyond that waits only for loads that
are in progress on nodes that do not lag. The planner restores the count after the activation.

**Cost.** Such a shard has one replica, and less capacity, until it is reloaded.

**Test.** `CommandsTest.RollbackNeedsNoReplicaThatHasNoMemory`.
