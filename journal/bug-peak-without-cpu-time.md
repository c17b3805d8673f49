# A peak during a hold or a failure made the capacity seem ten times higher

**Found by** two testers, one with a recorded history and one of the operator's tools. After a peak with a version held,
with a node down, or on release 0.2.0, `--dry-run` predicted 3 to 11 times the real capacity and admitted a rollout that
it otherwise refuses.

**Cause.** CPU time is recorded only in steady times, and the rate always. The prediction divided the CPU time of a
quiet hour by the rate of the peak.

**Fix.** The highest steady rate is recorded too. If the peak is over 1.25 times that, a query costs what the nodes
have timed on sample queries, bounded by what the peak proves. Dividing by the steady rate was rejected: nodes report
their busy threads in steps, so at a low rate that quotient is zero or noise.

**Cost.** One more field per hour in the table. The timing ignores batching, so it can refuse a rollout of an `exact`
version that would just fit, until a steady peak is measured; `--force` overrides that.

**Test.** `CapacityTest.RefusesWhatCannotCarryAPeakThatCameWhileANodeWasDown`.
