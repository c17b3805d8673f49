# A step of the wall clock freed the previous version

Found by a tester of the control plane. Seconds after `rollout --max-retain 1h`, a step of 2 hours retired a version
that was in use.

**Cause.** The table held the ends of a retention as wall-clock times.

**Fix.** They are compared with a checkpoint in the table plus the leader's monotonic time since then. The checkpoint
advances once a minute, so a new leader continues from it. Restarting the timer at each election would have doubled a
long retention.

**Cost.** One table write a minute during a retention. A change of leader prolongs it by up to a minute, and by the time
without a leader.

**Test.** `RetentionTest.IgnoresStepsOfTheWallClock` and `NewLeaderContinuesTheTimer`.
