# A refresh of assigned shards waited for a vector that its base lacked too

Found by a tester's seeded model of pending items. The refresh and its base each had 14 missing vectors, and the rollout waited for one.

**Cause.** The limit compared only the replaced shards. An item without a vector is counted in the shard of its row, or else in its hash shard, so a refresh can move it.

**Fix.** The count is at most the difference over all shards. It costs nothing.

**Test.** `LogStateTest.RefreshDoesNotWaitForAMissingVectorThatMovesBetweenShards`.
