# A rollback from a lost version was refused once its base was retired

**Found by** a tester of restores. The backup lacked an active refresh or upsert. `rollback` and `rollout` of the intact base failed
with "does not fit in index memory", and no query was answered.

**Cause.** A node loaded a shared segment only through the active manifest, and reported it as failed while a delta of the active version
was. The planner places no replica where one has failed.

**Fix.** After a failure a node tries each other version that lists the segment, and the dry run expects that. A failed delta that the
staged version lacks does not fail its base. A segment that is itself corrupt is now read once per version. A
rollback to a resident version that is lost too no longer activates it, and waits for `abort`.

**Test.** `tests/test_lost_active_version.py`.
