# `gc` deleted the version before a build that was rolled out twice

**Found by** a tester of the operator's tools.

**Symptom.** After `rollout v2`, `rollback`, `rollout v2` and a refresh, `gc` deleted v1, and the refusal of
`rollback --past-upserts` named no version. After the rollout of an upsert of the rollback target, it named the withdrawn
version.

**Cause.** [Every rollout of a name in the history](bug-rollback-after-return.md) counted as a return to an older
version, whose predecessor is unknown. Every other rollout counted as a new build.

**Fix.** A rollout of the rollback target's build is a return only if the active build directly followed that target,
and then inherits the target's predecessor. Otherwise the replaced version is the predecessor. For other names, the
history tells whether the version had been withdrawn in favour of an older one. A return to the base of the active
version keeps the predecessor. The refusal compares the predecessors of the active version and the rollback target.

**Cost.** `rollback --past-upserts` needs `--from` after a rollout of an earlier version of the active build too. After
a return by two or more builds, no predecessor is known, as before.

**Tests.** In `CommandsTest`, from `SecondRolloutOfABuildKeepsTheVersionBeforeIt` to
`BuildThatAnUpsertOfItsPredecessorWithdrewIsNotAdvised`.
