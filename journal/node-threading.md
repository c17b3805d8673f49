# Threads of a node

## Problem

An `ivf` sub-query takes 20 to 50 us of search, and on a virtual machine the wake-up of an idle thread
costs about as much ([transport](transport.md)). `exact` is the opposite: a sub-query takes
milliseconds, and costs 16 times less in a batch of 64 than alone.

## Options

**I/O threads and a search pool** (`--inline-time-slice 0s`). Three wake-ups per frame: the reader,
the searcher, and the reader again for the reply.

**One event loop run by all threads.** Not built. Asio wakes a second thread to take over the poll for
each event, and every connection would need a lock.

**A loop per thread that searches by itself, and a pool for the rest** (chosen). One wake-up per frame,
and none when the loop is busy. The loop estimates how many of the sub-queries that it has read fit in
2 ms, and hands the others to the pool *before* it starts, so that other cores begin at once. That
also evens out connections of unequal load. Long searches (`exact`, filters, exhaustive plans) always
go to the pool, so that pings and cancellations are still read.

Node CPU per query on an otherwise quiet virtual machine, 3 nodes of 4 cores, one run each:

| Load | Inline | Through the pool |
|---|---|---|
| 4.8M items, 6,184 QPS, before routers grouped queries | 170 us | 252 us |
| 1M items, 8,000 QPS, with grouping | 428 us | 463 us |

On a machine with a load average of 60 to 130 the two did not differ (1M items, 3,000 QPS, three
alternating runs: 256 to 350 us inline, 282 to 357 us through the pool). Wake-ups are cheap when no
virtual CPU is idle, which is also the state of a node at capacity.

## Batches

- A pool thread takes whatever has accumulated, up to 128 `exact` sub-queries. At saturation the mean
  batch was 124, and the search library took the ten largest entries of the profile.
- An `exact` batch is split by segment among all threads. Splitting by query would divide the batch size
  by the thread count. The parts share no score threshold, so the split is dropped when full batches are
  waiting.
- `ivf` gains nothing from batches. The pool's batches of 16 only save hand-offs.

## Wrong guesses

- **Replies left as soon as they were ready.** At full size the limit was packets per host, not CPU,
  and a request frame that overflowed to the pool was answered in several. The short searches of a
  frame now wait for each other.
- **The queue was held at 10 ms once it had been longer for 500 ms.** In the peak-hour run, one node
  refused 4,837 sub-queries after another was killed, and some queries failed although their timeout
  was 1 s. A refusal also wastes the query's other sub-queries, so the router is the place to shed.
  The node's target is now a quarter of the timeout.
