# The circular scan

## Problem

The batched `ivf` search reads a list once for all queries that want it, so a node must keep many searches in step. It
had four mechanisms that worked against that: searches on the event loops, a pool with batches of 8, a second pool, and a
budget that moved 1.1% to 5.7% of the ordinary queries of the peak hour into that second pool.

## Options

| Option | Outcome |
|---|---|
| Batches with a barrier between the stages | Not built. In the prototype, barriers took 5% to 12% of the time, and once 15 times the CPU time. A query also waits for the running batch before its own starts. |
| One batch per thread | Not built. It divides the batch size by the number of threads. |
| A circular scan on all threads | Built, and measured below as "no limit". The threads are all busy long before the node is full. |
| A circular scan on as few threads as keep a revolution within a limit | Chosen, at first with 3 ms. |

The figures are from one server of 4 threads with 6M trained items, k=300, uniform draws and AVX-512. The machine had 32
cores and a load average of 75 to 140, so latencies say little, and a search took 1.4 times as long as in the node's own
timing. `CircularScan::kRevolutionTime` of 1 us gives "no limit". One run of 5 s each:

| QPS | Search CPU per query, us: no limit, 3 ms | Wake-ups of search threads per query | Searches per scan | Median latency, ms |
|---|---|---|---|---|
| 100 | 876, 561 | 4.85, 1.76 | 1, 1 | 1.5, 1.2 |
| 2,000 | 625, 408 | 2.48, 0.76 | 5, 6 | 1.4, 2.6 |
| 5,000 | 443, 354 | 1.08, 0.51 | 14, 35 | 2.4, 5.6 |

The limit also leaves whole cores to the event loops and to staging, whose fetches run only on idle ones. It needs an
estimate of the time per search. That can be wrong, and a running thread can be stalled, so every thread runs once a pass
has lasted 6 ms. One idle thread holds a timer for that moment.

## A revolution of 6 ms

The scan is bound by memory, so its cost follows the batch size. These are consecutive runs of 10 s on 24 servers with AVX2, at 45,000 QPS on 45M
generated items. The hosts' noise rose during the series, as the bare round trip shows.

| Revolution; all threads after, ms | Search cores | Hedges per query | p50; p99, ms | Bare round trip's p99, ms |
|---|---|---|---|---|
| 3; 6 | 88 | 0.58 | 17.7; 48 | 9 |
| 6; 9 | 75 | 0.37 | 18.8; 47 | 9 |
| 1.5; 4 | 97 | 0.71 | 21.4; 68 | 16 |
| 3; 6 again | 88 | 0.64 | 20.8; 67 | 24 |

A hedged query pays two searches, though, and in the [model](scatter-in-batches.md) a search of 5.5 ms gives a p99 of 31 ms where one of 2.3 ms gives 24.
So the first half of the threads keeps 3 ms, and only the second half waits for 6. That combination was not measured by itself.

Fewer threads also vary less, since each is exposed to the stalls of its core. A nice value of 5 for the search threads gained nothing in two pairs
of runs (p99 of 48 and 67 ms without, 60 and 71 with): the event loops waited less for a core, and the searches more.

## What each further change gains

- **A further cohort joins when a thread finds no step.** At first the number of searches in the scan had a fixed bound.
  A preempted thread then holds one partition of every cohort, and the others idle beside a full queue. At 25,000
  offered QPS, the threads were running or runnable for 88% to 94% of the time before, and 99% after (four runs each).
- **No minimum batch.** At first 128 `exact` searches could always join, however slow they were. Their wait was then part
  of the search time, and a router saw no overload. The bound now follows from the time of the reads that they share.
- **No searches on the loops.** A small search now costs two wake-ups per frame. With the search in rounds on 300,000
  easy items, the whole server took 728 us instead of 676 at 200 QPS, 328 instead of 367 at 3,000, and 277 in both cases at
  saturation (one run each).
- **A slice of 5 ms for search threads,** so that a loop preempts them. In a test program on one core, 3, 4 and 15 of
  1,500 wake-ups were over 1 ms late, against 10, 12 and 19. End to end, the machine's noise hid any difference.
- **Fewer sleeps.** On 24 virtual machines, the first overloaded nodes had their search threads 55% busy. At saturation,
  `perf` showed about 170 sleeps a second on the scan's mutex and 100 on a search's candidates. Both now spin for up to
  100 us, and each thread has a condition variable with its own mutex, because Abseil's wakes one waiter at a time. The gain
  of this change alone is unmeasured.
- **A yield between steps** every 2.5 ms, so that the kernel switches threads while they hold no partition, was dropped.
  At an equal wait for cores, steps took 1.2 to 1.3 times their CPU time instead of 1.6 to 2.1. But a yield forfeits the rest
  of the slice, and the latencies of twelve runs on a busy machine showed no consistent gain.
- **Shorter slices for background threads** gained nothing: beside a busy thread, one at nice 10 ran for one 4 ms tick at
  a time with every slice from 1 to 10 ms.

## Cores of their own

On 24 virtual machines at 80,000 QPS, 17 to 34 search threads were runnable without a core while 50 cores idled. Binding each thread to one core would
make servers that share a machine collide. So the allowed cores are divided among the threads: 7 threads on 8 cores get one each, and 2 threads on 32 get 16 each.

These are alternating runs of 10 s on the same processes, with 45M generated items and AVX-512; `taskset` removed and restored the masks.

| | Without, two runs | With, two runs |
|---|---|---|
| Answered QPS of 140,000 offered | 94,900, 97,100 | 102,600, 105,100 |
| p50 at 80,000 QPS, ms | 40, 42 | 28, 25 |
| p99 at 80,000 QPS, ms; the bare round trip's | 183, 219; 63, 44 | 203, 107; 80, 32 |
| Search threads waiting for a core at 80,000 QPS | 23, 24 | 16, 15 |

With `easy` items on twelve servers, where searches take 15 of 96 cores, it changed nothing that the hosts' noise did not hide: a p99 of 171 and 91 ms without,
and 123 and 124 with. Binding the event loops too gave 89 and 97, and cores of their own for the loops 76 and 123.

A thread that loses its core [now gets another](stalled-threads.md).

## Why the cost hardly falls with the batch

The suspects were short revolutions, spinning, wake-ups, allocation and the work around each search. **Only the first mattered, and little.** Most of a search
is not shared: table lookups, refining, rescoring and planning. These are CPU µs per query on a shared Xeon with AVX-512, 5.6M generated items and 4 threads:

| Batch | 1 | 4 | 16 | 64 | 128 | 256 |
|---|---|---|---|---|---|---|
| `ivf_benchmark`: all; its scan | 326; 229 | 297; 211 | 308; 211 | 254; 163 | 256; 160 | 250; 152 |

A saturated server's search threads took 242 to 274 in the minutes before, so the server adds nothing there. At 4,000 QPS they took 364 to 391, and at 300
QPS 623 to 736, with three fifths of that in the scan's kernels. That a lone search takes twice the benchmark's time was not isolated; its core was idle before it.
This is where a server's time goes with 11M items and 5 threads, in percent of `perf`'s samples:

| Load | Scan and refining | Rescoring and selection | Planning | Scheduler, locks, clocks | Allocator | Kernel in search threads | Event loops | Other threads |
|---|---|---|---|---|---|---|---|---|
| 700 QPS | 59 | 13 | 3.0 | 1.6 | 0.7 | 4.8 | 15 | 2.1 |
| Saturated | 61 | 22 | 4.5 | 1.2 | 1.0 | 2.1 | 6.9 | 1.2 |

On the 24 servers, batches already have 76 to 381 searches, and the scheduler has under 1% of a host's samples. The 2,235 µs of 45M items on 24 threads were not
reproduced. That server had batches of about 87, and 24 of 32 virtual cores busy; `ivf_benchmark --threads 24` on that machine would show what those share.

### A backlog joins the scan

A search waits as long in a revolution of 16 ms as in a queue of 8 ms and a revolution of 8, and the former shares more. So an `ivf` scan of under 256 searches admits
twice the usual work. Routers shed by the queue time, so the node reports the added share of a revolution as such.

Two servers of 2 threads each switched the rule on and off every 5 s, at 7,500 offered QPS; medians of eight runs of 3 s:

| | Off | On |
|---|---|---|
| CPU µs per query in the search threads | 337, 338 | 303, 286 |
| Answered QPS | 5,100, 5,130 | 5,760, 6,130 |
| Mean ms in the node | 21, 26 | 28, 56 |

The last server was then close to the offered rate, where a queue lasts longest. At twice the capacity, the mean in the node was 23 to 27 ms against 27 to 29 before.

- Two processes side by side first showed a gain of 12%, and then a loss of 9%. The same code differs that much between processes, so only the switch within one decided.
- A limit of 20 ms without the report doubled the median latency in overload, from 25 to 51 ms.
- Revolutions of 8 ms below the capacity saved about 5% of the CPU time, for 3 to 4 ms of latency. Not kept.

## Costly queries

A step cannot be interrupted, and one partition of an `exact` bulk batch can take 100 ms. Bulk work therefore keeps threads
of its own, which the kernel preempts, as [before](client-isolation.md). The cost of a pass is now known before it runs, so
a query moves before the pass that would exceed the limit. The limit rose from 4 to 8 times the 75th percentile, and
0.03% to 0.09% of the held-out queries exceeded it here, and 0.04% to 0.05% on most of 24 nodes with 45M generated items.

Beside 150 Gaussian vectors a second, of 8 ms each, 2,000 ordinary queries had a p99 of 7.7 and 9.9 ms. Beside 20,000
bulk queries a second it was 8.4 and 8.7, and alone 8.0 and 9.1. Half of a costly query's time
still fell on the ordinary threads, so enough of them overloaded a node, until they got [a budget](bug-costly-queries-displace-others.md).

## Load and capacity

CPU time overstates the load when batches are small, so the planner would refuse rollouts that fit. Counting the
sample queries' cost in full batches instead would ignore the real k, the filters and the contention for memory. So a node
times its samples at three batch sizes, and scales its measured CPU time by their ratio at its mean batch size. At 2,000
and 5,000 QPS it reported a load of 0.20 and 0.41, and it saturated at 10,000 to 12,000. The rest of the error is the cost
of small frames, and is on the safe side.

The staging pacer needed no change. An overloaded server on four shared cores activated 6M items in 33 s, of which the
merge took 11.
