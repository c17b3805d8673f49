# Costly queries got ordinary ones shed (P11)

**Found by** the measurements of the [circular scan](circular-scan.md#costly-queries). Beside 1,500 costly queries a second, a server of
4 threads answered 13% to 21% of 3,000 ordinary ones, which alone take a third of its threads.

**Cause.** A search was ordinary up to 8 times the 75th percentile of the cost, however many such searches arrived.

- The first pass of a Gaussian vector costs 4.6 times that percentile, so it always ran on the ordinary threads.
- A search for 5,000 hits counted as 3.2 times, and took about 8 times as long. Sorting and sending hits had no price.
- Once such searches were a quarter of all, they were the 75th percentile. Then none was moved to the bulk threads.

**Fix.** Searches above a soft limit, 3 times the usual cost, share a budget in the scan: what the others leave of 2M rows per thread, and at
least a quarter of the others' cost. The limit falls from 8 to 3 times as that budget fills, so the costliest leave first. They do not move the
[estimate](#the-estimate-depended-on-earlier-traffic). A hit costs 200 rows. Each space has its own estimate, because the searches of an alias with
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

## The estimate depended on earlier traffic

**Found by** a tester of the load. After 5 s of k=10, most searches of a mix with 75% of k=2,000 continued as bulk work for good, with a p99 of 588 ms.
After 5 s of k=2,000, none did.

**Cause.** The first fix used a running quantile that ignored searches above its soft limit until they were 80% of all. With over 20% of cheap
searches, it had a stable state at each of the two costs.

**Fix.** The estimate is computed from the last 512 searches, every 64 searches, and has no other state. It is the lowest cost, from the 25th percentile
up, that is the 75th percentile of the searches within its own soft limit. A demoted search counts with its cost up to then.

Costs alone cannot separate the cases. A flood of Gaussian vectors costs 4.6 times the other searches, and k=300 costs 5.5 times k=10 on 600,000 items.
So a sample also has its k, and whether it has a filter. The estimate is also computed without the searches of a small k, and without the filtered ones,
and the largest result counts. A small k is one below the median, or below a k that a tenth of the searches have (counted up to 1,000, and capped at 300).
Dividing costs by a function of k was not built: the ratio of k=300 to k=10 is only 1.7 on 4M items.

One node of 2 threads on a shared Xeon at a load average of 100, two consecutive phases of 3 or 4 s:

| Items | Queries per second | Measured | Before | After |
|---|---|---|---|---|
| 600,000 | 1,400 of k=2,000 and 450 of k=10, after only k=10 | Demoted | 3,391; 3,253 | 232; 0 |
| 4M | k=300 and k=10, with 20%, 50% and 80% of k=300, after only k=10 | Demoted, of 8,000 to 12,000 | At most 1 | At most 1 |
| 4M | 1,000 ordinary beside 500 Gaussian vectors | Ordinary answered | 99.9% | All |
| 4M | 1,000 ordinary beside 500 of k=5,000 | Ordinary answered | 99.9% | All |

**Cost.** After a sudden change of the mix, a few hundred searches can be demoted until the window has enough of them. Costly searches become the norm
at 75% of the traffic, not 80%. They also do at 10% if all others have a filter, or a k below both theirs and 300.

**Tests.** `CostLimitTest.LimitIsIndependentOfEarlierTraffic`, `SmallHitLimitsAndSelectiveFiltersDoNotMakeOtherSearchesCostly` and
`LargeHitLimitOfAMajorityIsOrdinary` failed before. `CostlyMinorityDoesNotRaiseTheLimitWithAnyHitLimitOrFilter` guards the first fix.
