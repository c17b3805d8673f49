# One client made the queries of others late or shed (O3)

**Found by** a tester of release 0.2.0. 150 costly queries a second made 53% of the others late, and short timeouts got
other calls shed after a stall.

**Cause.** Admission judged a request by its shape, which does not show its cost.

**Fix.** A search that exceeds its budget [continues as bulk work](client-isolation.md#admission-by-cost), and a short
timeout no longer starts the shedding of other calls.

**Cost.** Costly queries get only spare capacity.

**Tests.** `ScanBudgetTest`, `DispatcherTest.DemotedQueriesAreNotHedgedAndDoNotDelayOthers` and
`CallsWithShortTimeoutsDoNotGetOthersShed`.
