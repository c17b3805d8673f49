# A slight overload held a long queue, and failed calls with short timeouts (Q26, P11)

**Found by** a tester of loads, as a regression of [the fix for stalls](bug-stalls-shed-queries.md). Under a lasting overload of 10% without a fault, the median latency was 83 to 139 ms
instead of 23 for the same shed share. A second client with a timeout of 100 ms failed 42 to 73% of its calls instead of 10%.

**Cause.** The tolerated queue depended only on the excess of arrivals and on each completed call's own timeout. An excess of 10% therefore kept 133 ms for as long as it lasted, and the
longest timeouts set the queue for all. Calls that no version could answer also counted as arrivals, so enough of them made a stall look like an overload.

**Fix.** The router tracks [for how long each node's queue has stood](admission-control.md#a-standing-queue-is-not-a-stall). After 400 ms the shortest recent timeout bounds it, and after 1 s
the tolerance halves every 125 ms down to the target of 10 ms. Only requests that a version can answer count as arrivals.

| | Before | After |
|---|---|---|
| Virtual time, 1.05, 1.1 and 1.2 times the capacity: median of the last 4 of 8 s, ms | 172, 140, 67 | 14, 14, 14 |
| The same with a client whose timeout is 100 ms: its failed calls | 73, 88, 3% | 2, 1, 2% |
| Virtual time, stalls at 50% load beside calls for an unknown space: other calls failed | 46% | 0 |
| The tester's script, all rows that shed 5 to 21%: median, ms | 62 to 146 (6 rows) | 24 to 38 (8 rows) |
| The same: failed calls of the client with 100 ms | 21 to 85% | 8 to 28% |
| A real sole replica paused for 80 of 300 or 150 of 500 ms: failed calls | 0 | 0 |

The real processes shared a machine with a load average near 100. There the median of a clear overload was 27 to 35 ms, and the release before the regression had 22 and 25 ms in such rows.
The fix has not run at full size.

**Cost.** Each ordinary request chooses its version twice. The first 1.5 s of a slight overload keep the longer queue, and calls with short timeouts can time out in its first 400 ms.
A backlog that needs more than a second to drain is limited like an overload.

**Tests.** `LastingSlightOverloadHoldsAShortQueue`, `SlightOverloadQueuesNoCallBeyondItsShortTimeout` and `RefusedCallsAreNotAnExcessOfArrivals` fail without the fix.
`StallsInTurnsAreNotAStandingQueue` and `CallsWithShortTimeoutsDoNotGetOthersShedInStalls` fail with rejected designs.
