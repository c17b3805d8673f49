# `capacity` needed more hosts for a lower rate (N2)

**Found by** a tester of operations, with three values of `--qps`.

**Cause.** It tried more replicas only when a query needed over 8 hosts. A rate just above that threshold thus got a better
layout than one just below.

**Fix.** It compares every replica count at every rate. It costs nothing.

**Test.** `ClusterSizeTest.AHigherPeakNeverNeedsFewerHosts`.
