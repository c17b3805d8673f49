# A refresh displaces an auxiliary copy that the peak needs

Open. A tester of placement found [the bug for a full rollout](bug-rollout-displaces-needed-auxiliary-copy.md), and its
fix left this case. It shows in the controller's model: the gate refuses a full rollout because of the copy, but admits a
refresh, and the slow set then falls from four replicas to three. Failed queries were not measured for a refresh.

**Cause.** `CheckAuxiliaryReplicasAreSpare` exempts a version that shares a segment with the active one, since a refusal
would let the catalog go stale for as long as a host is slow. Auxiliary replicas yield their memory to any rollout.

**Fix.** None was tried. The planner could count a needed copy as occupied memory and use smaller waves, or move the copy
before its node loads.

**Test.** `AuxiliaryReplicasTest.RefreshDoesNotDisplaceTheCopyThatCarriesThePeak`, an expected failure.
