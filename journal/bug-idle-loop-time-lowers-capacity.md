# After a drain, the gate refused rollouts for 24 hours

**Found by** a tester of placement, who drained one of three servers for 150 s at 1,000 QPS and a load ratio of 0.06.

**How it showed.** After `undrain-node`, one load sample had a ratio of 2.4. The predicted capacity fell from 17,618 to 2,122 QPS and stayed there, and the rollout was refused.

**Cause.** An event loop reads its CPU time when a sub-query finishes, and added all of it since the previous reading. A drained server's loops still route queries, so 150 s of
that work fell into one sample of 2 s. The leader kept that sample as the 24-hour peak. The node's estimator also replaced its peak samples with it, and admitted no other for hours.

**Fix.** Of an interval between two readings, at most 200 ms count, at the interval's mean load. The estimator raises its peak only after two consecutive samples.
A timer on each loop was not built: it would count the writes of a server without any query as query load.

**Cost.** A loop that finishes fewer than five batches a second reports only a part of its CPU time.

**Test.** `QueryStatisticsTest.OmitsTheCpuTimeOfALongIntervalWithoutSubQueries` and `CapacityEstimatorTest.SingleOutlierDoesNotReplaceThePeakSamples` failed before.
In the same drain, on a shared machine, the capacity now is 15,304 QPS before and 17,485 after, and the rollout is admitted.
