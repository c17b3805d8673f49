# An auxiliary copy is released while the load needs it

**Found by** a tester of the fixes. With one set of mirrors slowed 300 times, a steady 300 QPS needed its copy. About 96 s after it was added, the copy was released, and 80% of the
queries failed for 4 s until a new one served. After a spike of three times the rate, that happened sooner; this part came with `7e867a19`. Mildly slow hosts were not tried.

**Cause,** by reading. Routers send the set's work to the fast copy, so the mirrors look idle, and `EstimateDemand` stays below the threshold. After a spike, the rate is also below
half of its peak, which counts as the end of the load.

**Open.** No fix was tried. The planner could record the rate and the set's utilization when it adds the copy, and scale that utilization by the present rate.

**Test,** an expected failure: `AuxiliaryReplicasTest.CopyThatDoesTheWorkOfItsMirrorsIsKeptAtAConstantRate`.
