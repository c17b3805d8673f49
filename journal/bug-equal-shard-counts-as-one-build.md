# Two builds with an equal shard counted as one

**Found by** a tester of the commands; partly a regression of [an earlier fix](bug-gc-after-second-rollout.md).

**Symptom.** After the second rollout of a build with one unchanged shard, `rollback --past-upserts` was refused and advised
a version two builds back, and `gc` deleted the version before the build. A rollback to a refresh made it its own predecessor.

**Cause.** A shared segment counted as proof of a shared build.

**Fix.** The rules that compare no segments come first: a rollback restores its target's recorded predecessor, and the
predecessor, or a version built on it, withdraws the active build. A full build counts as that of the active version only
if it is its base, or if the history shows that it followed the predecessor.

**Open.** Any other refresh or upsert is still recognized by a shared segment, because a manifest names only its direct base.
A fix needs the id of the full build in the manifest, which stored versions lack.

**Cost.** After the rollout of an indirect base, no predecessor is known if the history no longer lists it.

**Tests.** In `CommandsTest`: `SecondRolloutOfABuildWithAnEqualShardIsNoReturn`,
`RollbackToARefreshWithAnEqualShardRestoresTheVersionBeforeItsBuild`, and the expected failure
`ReturnToAnEarlierRefreshWithAnEqualShardChangesTheBuild`.
