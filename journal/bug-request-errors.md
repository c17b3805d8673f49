# A batch named a later request, and `l2` refused tiny queries

Two leads of a tester of the clients. A batch with several bad requests named whichever failed soonest. An `l2` version
refused a query of norm below 1e-18, with a message about `dot` scores.

**Causes.** The first outcome with an error ended the call. The norm was checked before the version was chosen.

**Fix.** After `INVALID_ARGUMENT` or `NOT_FOUND`, a batch starts no further request, waits for the earlier ones, and
reports the lowest index. The norm is checked with the version's metric.

**Cost.** Such a batch fails up to one query's latency later.

**Test.** `request_checks_test.cc`.
