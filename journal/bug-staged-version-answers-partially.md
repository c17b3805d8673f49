# A staged version answered before it was warm

**Found by** a tester with recorded histories. A search with `version` and `allow_partial` got answers without most
shards during `rollout --hold`.

**Cause.** A shard that was still loading counted as a missing one.

**Fix.** A staged version gives no partial answer. The cost is that it also fails once a warm shard loses all replicas.

**Test.** `EngineTest.StagedVersionGivesNoPartialAnswer`.
