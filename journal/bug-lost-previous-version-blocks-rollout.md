# A lost previous version blocked the rollout of an intact one

**Found by** a tester of the operator's tools.

**Symptom.** After a restore of the store, the rollout of the last intact version was rejected for a missing blob of the
previous version. If that version had another space, the rollout was busy on every attempt.

**Cause.** The controller took the failure reports of segments that both versions share, which preceded the staging, for
failures of the new version. It also counted failed replicas as loading, and a loading version is never idle.

**Fix.** For shared replicas that are not warm, only reports for the table that starts the staging, or a later one,
count. A shard with a failed replica is not loading.

**Cost.** None.

**Tests.** `FailedReplicasOfThePreviousVersionRejectOnlyIfTheyFailAgain` and `VersionWithALostShardBecomesIdle`.
