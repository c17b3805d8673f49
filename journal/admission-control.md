# Admission control in the router

## Problem

At twice the capacity, goodput must stay at 90%. An expensive query, a large batch or one slow node
must not cause shedding. A fixed concurrency limit cannot do both, because queries differ in cost by
orders of magnitude.

## What was tried

All designs limit the queries in flight to throughput x target (Little's law), and differ in when the
limit applies.

1. **While the minimum queue delay of successful queries is high**, as in CoDel. It passed in virtual
   time. On an idle 32-core machine at twice 21,875 QPS (one run each), goodput was 96.6% with
   `--overload-latency=20ms` (recovery 0.25 s), but **6.5%** with the default of 250 ms (102,491
   timeouts, recovery 1.5 s). A smaller reproduction showed that the router admitted nearly everything
   while nodes refused 57,000 sub-queries. The nodes' own limit was also 250 ms, and the queries that
   succeeded were those that had met short queues. The wrong guess was a test model whose nodes never
   refuse.
2. **The mean instead of the minimum, and half the target while shedding.** Steady at about twice the
   goodput, with no refusal by a node. At four times it oscillated: shedding emptied the queues, the
   limit lapsed, and the next burst was admitted whole.
3. **Holding the peak delay for a second.** The same oscillation, with a longer period. When almost no
   query succeeded, there was no measurement at all.
4. **Chosen: failed queries count too, and the limit stays until shedding has stopped for 500 ms.** With
   short queues the limit is twice the need and does not renew that period; without this rule, a light
   load whose queries take longer than the target was shed forever. At five to ten times the goodput,
   every 500 ms window had 220 to 620 answers and no query timed out, where design 3 had windows with
   none. Nodes still refused up to 28% of the sub-queries at the highest rate.

5. **Three corrections to design 4.** A peak-hour run shed 3,864 queries as its load began.
   - Nodes reported the queue length times the mean search time, which one slow first batch made 906 ms
     after 0.1 s. They now report the age of their oldest sub-query.
   - The router averaged its throughput over the idle time before, so its limit was 4 queries. It now
     starts a new average after an idle second, and needs two intervals of long queues. A backlog of
     170 ms after an idle minute had shed 65 queries in virtual time with the new average alone.
   - The correct average exposed a collapse that the low one had hidden. Once nodes refuse, they keep
     the queries in flight just under the router's limit, and for a second 1% succeeded. A query that
     all replicas of a shard refuse now starts the shedding.

Designs 2 to 4 ran on a machine with a load average near 100, so only their stability is comparable.

## Goodput on an idle machine

Design 5 reached 87.4% of capacity, short of 90%. On a smaller cluster, no node refused a sub-query and
hedges were few, but a query used 5.6 to 6.5 sub-queries instead of 4: long queues differ widely, and the
covers avoided the longest. Raising the prices to a power while shedding gave 5.5 sub-queries at 0.5, 4.8
at 0.25 and 4.4 at 0.1 (one run each; that machine was too noisy to compare goodput). Pricing by
outstanding work alone gave 5.3.

Median and range of three runs on an idle machine, with default flags:

| Prices while shedding | Capacity, QPS | Goodput, % | Sub-queries per query | p99 ms | Timeouts |
|---|---|---|---|---|---|
| Unchanged | 23,750 | 87.4 (85.4-88.8) | 5.36 (5.03-6.12) | 816 (675-938) | 0 (0-3,174) |
| Fourth root | 24,375 | 86.7 (84.3-91.7) | 4.36 (4.33-5.28) | 769 (669-1,036) | 0 (0-1,063) |

**The guess was wrong: the fan-out fell, and the goodput did not move.** With `--overload-latency=20ms`
it went from 88.2% (83.9-91.2) to 85.5% (81.1-87.5). The fourth root stays for its fewer sub-queries only.

The cause is not established. The routers use 3 of their 4 threads' time, and p99 is 5 to 11 times p50,
so one router thread may be saturated, with its backlog in sockets where admission control cannot see
it. The doubled load also takes CPU time from the nodes' machine. With `--router-threads 4`
the goodput was 113% (103 to 116), which supports the first guess. That run was on another machine, with a
capacity of 19,688 QPS, so it does not prove it. Both on a third, faster machine gave 96.0% (92.1-99.6) with four
threads and 101% (94-102) with eight, so the machine matters more than the thread count. With eight threads, about
60,000 queries per run timed out instead of being shed, and `--overload-latency=20ms` was unstable (63 to 97%). The
cause is not isolated; the generators of 72,500 QPS share the servers' cores. Next: run them on another machine.

## Deferring before shedding

Design 5 used one threshold for two decisions. A low one would have failed queries after every stall, so it was
250 ms, and under overload the answered queries waited that long in each queue: p99 650 ms.

The decisions are now apart. The limit on queries in flight applies at a queue delay of 10 ms, which is safe because
the excess is only deferred, newest first. Shedding begins when a deferred call has waited for half its timeout.

- **Hidden queues as service time.** A limit from the whole latency, against its minimum, would also see a congested
  network. It was rejected because a lasting rise in the round trip would collapse the limit. Only the nodes' reported
  queue time and the loop's own turn count.
- **The hold time.** With 500 ms and a deferral of one target delay, a router at 88% of its capacity, with a burst each
  second, shed 0.6% of its calls once a slow start had put it into shedding. With 100 ms, a thread under a slight
  overload kept leaving that state, and answered each new backlog late: p99 270 ms. It is 750 ms, with a deferral of
  three target delays.
- **Batches feed on the target.** The target is at least one batch's search time, and a pool thread takes its share
  of the queue, so both grew until batches had 64 queries: search 15 ms, queue 22 ms, p50 66 ms. An `ivf` batch is now
  limited to 6 ms, or 16 queries if that is more.

## A router that is its own bottleneck

A starved router answered nothing for 7 s at 3,000 QPS. It read its whole backlog, planned it for 1 s, and by then the queries had
timed out and the limit had expired. One turn now starts at most 128 queries; the others are deferred, and so can be shed.
The same load then left it without answers for 2 s (one run each, on a busy machine).

## Calls with short timeouts

A call with a timeout of 0.1 ms that met any deferral was shed at once, and that began an overload: every other call was then shed after 30 ms.
One client could so turn a stall into failures for all, against P11. A test of cancelled calls found it under AddressSanitizer on a loaded machine. A shed
call now shortens the deferral only of calls with up to twice its timeout, and one below 20 ms begins no overload.

In virtual time, at half the capacity, with 200 such calls a second during a stall of 100 ms, the ordinary calls that failed fell from 160-178 of 3,000 to none.
**After a stall of 170 ms, 26 to 55 still fail**, and none if the added calls have an ordinary timeout. The likely cause is that expired calls end
measuring intervals during the stall, which lowers the measured throughput. Ignoring them would blind the limit where all clients have short timeouts, and was not tried.

## Single slow seconds on one machine

Three servers of one thread at 2,000 QPS on `trained`, on an idle virtual machine, had a second with a p99 of 25 to 50 ms in 6 of 9
runs of 25 or 30 s with live recall, and in 1 of 5 without. A real-time thread on every core saw no stall, so the host did not pause. The
slow queries waited in a server's queue: its thread is about 60% busy, and a search became slower for a few hundred milliseconds.
Live recall's scans now pause after each shard, and in the two runs that recorded the scans, most slow seconds did not coincide with one. The gain of that change
is not established (2 of 2 runs before, 4 of 7 after). The speed of the host is the remaining suspect: the median latency of equal
runs varied from 0.8 to 1.5 ms.

## The router's own backlog

Overload no longer begins with one call's deferral. It begins when calls have been deferred without a break for 500 ms. That alone did not
save the 55 to 188 ordinary calls that failed after a stall of 170 ms in virtual time. The guess above was wrong too: keeping the throughput
from before the stall changed almost nothing. A trace showed exactly two of three zones at work. One node had kept its latency from the
stall, and without new samples it was avoided for half a second. An estimate now falls with the mean of all nodes, and no call fails. A
shorter memory also worked, but sent too much to a node that was really slow.

## Bursts and the limit

With routers beside the callers, the stage `wait` had a mean of 1.5 ms, and of 11 to 60 ms in the slowest 1%, while the nodes had idle threads.
That is the signature of deferral: the limit applied from a queue delay of 10 ms, which a burst reaches, and the newest call starts first, so the
oldest wait for the burst's end. The limit now applies from 25 ms, and still drains the queue to 10. In virtual time, a burst that queues for
20 ms had calls of 92 ms, and now has none above 25.

## Each rule removed in turn

`experiments/replica_choice` has the scenarios; each figure is over four layouts, in virtual time.

| Rule removed | Effect | Outcome |
|---|---|---|
| Hedge delay of at least twice the mean | Killed node: p99 7.8 to 19.4 ms | Kept |
| Hedge delay of at most three medians | 7% stragglers: 21 to 56 ms | Kept |
| Waiting for the target's queue | Hot shard: 40% answered | Kept |
| A cancelled sub-query as a sample | Hot shard: 81% answered | Kept |
| At most four copies; rarer checks with age | Hot shard: 99% answered | Kept |
| Early hedges; less margin for the round trip | 144 nodes: 17.0 to 18.3 and 17.7 ms | Kept |
| The better of two covers | 4.11 to 4.38 sub-queries | Kept |
| Renewing the limit while it binds | Long searches: 517 to 580 ms | Kept |
| Decay with time; a reserve for very late sub-queries | A unit test fails | Kept |
| The margin over p95; capped samples; 16 queries per measurement | None | Deleted, then restored |
| The 2 ms minimum; a local delay; a target of one batch; the reset after idleness; probation; completing a cover | None, but the model has no scheduling noise, batches or cold start, and its nodes seldom refuse | Kept |
| Fewer hedges while shedding | None | Deleted |
| Flatter load scores while shedding | 4.03 to 4.13 sub-queries; goodput 1% lower | Deleted |
| A node's refusal starts the shedding | None, and one client's short timeout can cause a refusal | Deleted |

Without the three restored rules, real servers at 75% of their CPU time had a worse p99 than 0.2.0 in six of six pairs of runs. With them it was
better in three of three, on another layout. Both series were noisy, and the three rules were not separated.

## Faults and overload on real processes

Twelve servers, each pinned to one core, with six replicas of 600,000 `easy` items and searches slowed threefold. The highest rate with a p99
within 30 ms was 4,600 QPS. Worst windows of 1 s:

| Case | Runs | Result |
|---|---|---|
| 60% load, one server paused | 3 | No failure; 15, 6 and 6 ms |
| The same, five times slower | 3 | No failure; 10, 11 and **53 ms** |
| The same, killed | 1 | No failure; **40 ms** |
| Twice the rate | 3 | 150 to 172% answered, the rest shed; **293 to 340 ms** in the first second, then 68 to 96; within 17 ms in the 2 s after |
| The same with a server down | 1 | 116% answered; **320 ms**, then 90 to **101** |

The first second is slow by design: a backlog is not shed until it has lasted 500 ms.

With the limit from 25 ms and the smaller hedge budget, `tail_latency.py --slowdown 1 --router-threads 3` on twelve one-thread nodes, three
replicas and 500,000 `easy` items gave the figures in docs/benchmarks.md. Its windows are 5 s, and its p99 under overload covers the whole 6 s,
so they are not comparable with this table. With searches slowed sixfold, the median alone was 10 ms and the capacity 145 QPS; one run
there had 26 ms without a fault, and 37, 30 and 41 ms with one.

## Deferral beside idle cores

On 24 servers, a brief queue became 100 ms of deferral. One thread there completes a group of 8 calls every 5 to 10 ms, so:

- The 16 queries of a measurement were two groups, and the delay of each was the maximum over its 8 nodes. One stall started the limit.
- The limit came from the thread's recent throughput, which is its clients' choice and not the capacity. It was a few groups, which Poisson arrivals often exceed.
- Each deferral renewed it unless that maximum was below 2 ms, and the newest call started first.

`BriefQueuesOnAllNodesDeferNoCall` reproduces the deferral in virtual time. The limit is now a state, as in delay-based congestion control. It starts once most groups have met a
queue of 25 ms for 20 ms, and each completed query moves it by its own distance from the target. Without a queue it grows by half in each latency, whatever the
throughput. The intervals, the throughput, the service time and the rule for idle nodes are deleted. The price is a later start: the p99 of 3 s at twice the capacity
rose from 50 to 62 ms in `experiments/replica_choice`, and from 78 to 90 with a node down.

| Rule removed | Effect in virtual time | Outcome |
|---|---|---|
| Queries from before the limit do not lower it | Stall: p99 174 to 188 ms | Kept |
| One group counts for at most 4 ms | The test above fails | Kept |
| Renewal while the limit binds | Overload: 31% answered, against 50% | Kept |
| A failed query does not raise the limit | None | Deleted |
| Four spare queries per thread, for one | None; long searches 257 to 242 ms. Each is a queue of one over the thread's throughput | Now one |
| A target of at least one search | None | Kept: one router balances the model's nodes exactly, where many would queue long searches at any load |

Real processes on a quiet 32-core EPYC, three alternating runs each. The commits differ in the index too, and the measured capacity varied by up to three times between runs.

| At twice the capacity: goodput %; p99 ms | `df941c1b` | With the new limit |
|---|---|---|
| `tail_latency.py overload --items 500000 --router-threads 3 --slowdown 3` | 108, 106, 105; 71, 71, 69 | 106, 101, 140; 79, 84, 80 |
| The same with a node down | 92, 168, 96; 78, 69, 94 | 111, 100, 94; **110**, 78, 93 |
| The fault suite's `goodput` | 93, 94, 95; **415, 265, 226** | 95, 92, **89**; **161, 311, 655** |

So the later start costs about 10 ms here too. The last row misses with either limit, and its cause is not isolated. Its threads have few queries each, so each needs long to see the queue.

## Why the scenario `goodput` misses its p99

The figures of real processes are from three runs on a shared machine with a load average of 60 to 80.

- **The p99 is that of the first half second.** The load begins at once, and the answers of that half second are 5% of all. In one run the p99 was 627 ms
  over all answers, and 176 from the first second on, where the limit was 157 for the waits for a core. The others had 479 and 156 (without hedging), and 275 and 230.
- **Those calls were admitted, not deferred.** The limit began about 200 ms after the load. A router thread completes a query every 15 ms there, and the limit needs five
  completions that met a queue, each of which that queue delays. Hedges are not the cause.

One node at twice its capacity for 9 s, in virtual time, over 40 seeds:

| Time of a search, ms | p99, ms | From the first second on | p99 if a completion counts for its search time instead of 4 ms |
|---|---|---|---|
| 4 | 48 | 39 | 48 |
| 8 | 80 | 57 | 67 |
| 15 | 146 | 87 | 122 |

So the target holds for searches of up to about 8 ms, and the scenario's slowed ones take about 11 before any wait for a core. The change in the last column was not
adopted: it does not reach 100 ms, and lets fewer stalled groups start the limit at a high rate, which was not measured. Meeting the target there needs a signal that does
not wait in the queue, such as a frame that a node sends when its queue becomes long.

## A stall is not an overload

[Stalled hosts shed queries](bug-stalls-shed-queries.md) that the cluster answered in full without any limit. All figures are in virtual time. *Stalls* is the failed share of eight sole
replicas at 40% load, four of which stall for 50 to 100 ms in a quarter of the time. *Twice* is the p99 over 4 s of a step from 60% to 200% of the capacity.

| Design | `rollout, lost zone` fails | Stalls | Twice, ms |
|---|---|---|---|
| A fixed target of 10 ms | 7.0% | 46% | 58 |
| The limit doubles in each latency without a queue | 5.7% | | |
| Also: only a large backlog is an overload, and calls near their timeout start first | 5.3% | | |
| Also: shedding ends after 200 ms; and only a queue that has stood for 300 ms lowers the limit | 2.5%; 2.8% | | |
| Instead: a target of 200 ms that falls to 10 as the arrivals exceed the completions by 40% | 0 | 23% | 87 |
| Also: each completion without a queue forgives one arrival | 0.1% | 3.6% | 91 |
| The same with 25%, and eight arrivals | | 12% | 66 |
| Instead: 30%, and arrivals do not count while nothing completes (chosen) | 0 | 0 | 67 |

The first guess was that the limit only recovers too slowly. But any limit near the mean need starves nodes that run in turns, and the lower throughput then looks like
an overload. Time constants and thresholds only traded one column for the other. What separates the two cases is that an overloaded node keeps answering.

**The start of an overload.** A completed query shows the queue of one latency ago. It is now scaled by the growth of the queries in flight since its start, as far as the arrivals exceed the completions, and a
completion counts for its search time. The p99 of the table in the previous section became 42, 61 and 89 ms; without the scaling it is 51, 71 and 125. Three of the 40 seeds still exceed 100 ms with
searches of 15 ms.

| `experiments/replica_choice`: p99, ms | Before | After |
|---|---|---|
| Twice the capacity; with a node down | 65; 94 | 52; 72 |
| Five times the capacity | 200 | 106 |
| Searches of 40 ms | 233 | 152 |

The fault suite's `goodput` ran on five cores of a busy machine, where its limit was about 141 ms. Its p99 was 242, 423 and 284 ms before, and 150, 116, 231 and 116 after. The first
250 ms still have a p99 of about 400 ms, and later windows one of 90 to 100. **It has not run on a quiet machine.**

`test_overload_is_shed_and_ends` passed 16 of 16 runs at a load average of 280. Its one failure was not reproduced; a comment in the test names the likely cause, which its longer timeouts removed.

## A standing queue is not a stall

The excess of arrivals alone [left a long queue under a slight overload](bug-slight-overload-holds-a-queue.md). The tolerated delay now also falls with the time for which a queue
has stood. Drained time counts against that with a weight, so one stray sample does not reset it as it would a minimum. All figures are in virtual time, from one seed. *Median* is that of the
last 4 of 8 s at 1.1 times the capacity. *Stalls* is the failed share of the eight stalling sole replicas above, at 50% and 60% load; the slowest of them carries 77%.

| Design | Median, ms | Stalls | Else |
|---|---|---|---|
| The excess of arrivals alone | 140 | 0, 0 | |
| One standing time, from each query's longest queue | 15 | 34%, 56% | Nodes that stall in turns give every query a queue |
| One per node; weight 3; tolerated for 500 ms | 14 | 0, 8.6% | |
| The same for 1 s | 14 | 0, 0 | 1.4% at 60% with other arrivals |
| Weight 30; drained below 25 ms, or below 2 ms while calls are shed | 14 | 0, 0 | Median 95 ms at 1.05 times: the limit lowers the queue, which restores the tolerance |
| Weight 20; drained below 2 ms while calls are deferred or shed (chosen) | 14 | 0, 0 | |

The first guess was CoDel's rule on whole queries, which undid the gain for stalls. A queue belongs to a node.

The shortest recent timeout bounds a queue that has stood for 400 ms. With 200 or 250 ms, a client with a timeout of 20 ms got 1 to 7% of the others' calls shed among stalls at 50% load.

Stalling nodes that are also overloaded still lose much throughput, because the limit idles them and that raises the excess. At 70, 80, 85 and 90% load they failed 5, 5, 58 and 66% before,
and 7, 19, 24 and 54% after; the point of the collapse varies widely between runs. In `scatter_model`, `rollout, lost zone` still fails nothing, and `rollout, peak` 0.54% instead of 0.36%.

## The limit split groups of calls

At full size, a saturated cluster sent 0.9 frames per query, where its clients' groups needed 0.55. The limit admitted the part of a group that fitted. The parts completed apart, and each admitted a part as small
as itself. Calls that arrived together now start together, up to 10 ms of the thread's throughput.

| Frames per query in `experiments/scatter_model` | `overload` (at best 2.0) | `slight overload` (1.0) | Elsewhere |
|---|---|---|---|
| Before | 6.9 | 2.9 | |
| Any deferred calls may join, up to half the limit | 2.1 | 1.1 | Single calls formed batches of 32 on one copy: the p99 at twice the capacity rose from 52 to 106 ms |
| Only calls that arrived together, up to half the limit | 2.2 | 1.1 | The median of `goodput` rose from 37-47 to 61-65 ms |
| The same, up to 10 ms of the throughput (chosen) | 2.4 | 1.1 | |

The model has no cost per frame, so its goodput did not change. The gain on machines is not measured.
