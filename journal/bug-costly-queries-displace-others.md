# Costly queries got ordinary ones shed (P11)

**Found by** the measurements of the [circular scan](circular-scan.md#costly-queries). Beside 1,500 costly queries a second, a server of
4 threads answered 13% to 21% of 3,000 ordinary ones, which alone take a third of its threads.

**Cause.** A search was ordinary up to 8 times the 75th percentile of the cost, however many such searches arrived.

- The first pass of a Gaussian vector costs 4.6 times that percentile, so it always ran on the ordinary threads.
- A search for 5,000 hits counted as 3.2 times, and took about 8 times as long. Sorting and sending hits had no price.
- Once such searches were a quarter of all, they were the 75th percentile. Then none was moved to the bulk threads.

**Fix.** Searches above a soft limit, 3 times the usual cost, share a budget in the scan: what the others leave of 2M rows per thread, and at
least a quarter of the others' cost. The limit falls from 8 to 3 times as that budget fills, so the costliest leave first. They move the estimate
only while they are over 80% of the recent searches. A hit costs 200 rows. Each space has its own estimate, because the searches of an alias with
a larger catalog could otherwise stay above the soft limit.

5.6M generated items, 4 threads on 4 cores of a shared Xeon with AVX-512, 3,000 ordinary queries a second, three alternating runs of 3 s:

| Beside, per second | Ordinary answered, before | After | Their p99 in ms, before | After | Costly answered, before; after |
|---|---|---|---|---|---|
| 1,500 Gaussian vectors | 394 to 453 | 99.8% | 185 to 195 | 14, 17, 47 | 731; 296 |
| 1,500 with k=5,000 | 481 to 627 | 99.9% | 132 to 245 | 27, 29, 46 | 1,004; 570 |
| 400 with k=5,000 | All | All | 29 to 32 | 14 to 19 | All |

**Cost.** In the last row, half of the costly queries continued as bulk work, and their p99 rose from 34 to 98 ms. The costliest 0.2% of the ordinary
queries queue with the costly ones, and can fail with them. A costly query's plan and probe still run on the ordinary threads. In the first row, those and the
budget took about one core.

**What failed.**

- The budget without a price for hits: k=5,000 straddled the soft limit, became the norm, and 83% of the ordinary queries were still shed.
- A small step up of the estimate for each search beyond the limit, as before: one of three runs collapsed as without the fix, and two of three with a soft limit of 3.5.
  With the first pass only a third above the soft limit, a drift of that size readmits it.
- One bulk thread in place of two, or nice 12 for them, halved the ordinary threads' wait for a core, and left the p99 where it was.

**Tests.** `ScanCostsTest`, `CostLimitTest.SearchesAboveTheSoftLimitDoNotRaiseIt`, `CheapSpaceDoesNotMakeAnotherCostly` and
`SearchSchedulerTest.ElevatedTasksBeyondTheBudgetLeaveAndFinishedOnesFreeIt`.
