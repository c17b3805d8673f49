# A waiting rollout activated on the counts of lagging nodes

Found by a tester of the missing-vector limit. Slow entries delayed the nodes. A rollout into a new space activated 21 s after a write of 1,000 vectors in the old space only, and removed those items.

**Cause.** Only `activate` required the counts to include a position. A plain rollout accepted counts of any age.

**Fix.** A rollout into another space waits until the counts include the writes that the leader saw two seconds earlier. Requiring the very last write would never end beside a stream.

**Cost.** Such a rollout waits while all replicas of a shard lag by more than that. [A count in the log](bug-missing-vector-gate-races-with-writes.md) has since replaced the two seconds.

**Test.** `LogStateTest.RolloutIntoAnotherSpaceIgnoresTheCountsOfLaggingNodes`.
