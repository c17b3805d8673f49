# A batch without a timeout outlasted the drain (Q14)

A lead of a tester of the query path. A batch of 10,000 requests without `timeout_ms` ran for 349 s on slow nodes, although
the controller unloads a retired version after 315 s.

**Cause.** The default timeout counts from each request's start, and the limit of 5 minutes applied only to explicit ones.
Conversely, the leader forgot the age of a table after 2 minutes, so the 315 s never passed while the table kept changing.

**Fix.** Every call ends 5 minutes after its arrival. The leader keeps table ages for twice the drain timeout.

**Cost.** A batch that needs longer fails with `DEADLINE_EXCEEDED`, and must be split.

**Tests.** `RequestChecksTest.BatchWithoutATimeoutEndsAfterFiveMinutes`;
`CoreTest.DrainTimeoutPassesWhileTheTableKeepsChanging`.
