# Isolating clients from each other

## Problem

In 0.1.0, one client could stop a router or delay everyone else.

| Input | Effect |
|---|---|
| A 60 kB gzip health check without a token: 60 MiB of empty unknown fields | 1.6 GiB, searches stalled |
| `{"vectors":[[[[...` within the body limit | The router aborted under a 4 GiB cap |
| Stalled uploads, unread responses | No bound across connections |
| One valid batch in flight on each router | p99 of other clients from 3 ms to 1 s, and their queries shed |
| A cancelled batch | Ran to its end |

The ordinary query must stay as cheap as it was. What follows adds no lock, allocation, clock reading or thread
hop to it, and one atomic operation when its connection's buffers cross a multiple of 64 KiB. A gRPC session without
I/O takes 1.95 us for a 128-d call with 300 hits, against 1.91 us before (the least of 25 runs on a busy machine).

## Bounding a parse

A size limit is not enough, because two bytes on the wire become 50 (an unknown field) to 200 (an empty request)
in memory, and a valid batch can have 38 MB.

| Option | Result |
|---|---|
| Lower the message limit | Refuses batches that 0.1.0 documents as valid. |
| Parse into an arena with a limit | Protobuf's arena cannot fail an allocation. |
| Scan the wire format with the descriptor first | Chosen. It skips packed floats by their length, and follows new fields by itself. Messages under 1 KiB are not scanned. |

The gRPC library's server parses a request before a service can look at its token, and decompresses before it
checks the size. Interceptors run after the parse. So the controller moved to this project's own server. The peer
port stays on the library, without compression, because it streams blobs and is behind mutual TLS.

## Sharing memory

| Option | Result |
|---|---|
| A limit per connection, as before | Multiplies by the number of connections. |
| One limit, first come first served | Sixteen stalled uploads refuse every other large response. |
| Wait for memory instead of refusing | A stalled holder makes the others wait for its timeout. |
| One limit, and a holder may have twice what it leaves free | Chosen: the dynamic threshold of shared switch buffers. Large holders fail first, with no eviction or queue. |

Sizes are counted in units of 64 KiB, which keeps ordinary connections off the shared counter.

## Scheduling bulk work

Each batch had its own window of 128 queries, counted by admission control like any others, in the same node queue.

- **Router.** One window for all bulk calls, by cost. Bulk latencies stay out of the hedge delay and of admission control.
- **Node.** A priority queue alone does not help, because a running batch of 128 `exact` queries holds its thread. Batches of
  1 ms would lose the shared reads that make them cheap. A second pool at nice 5 lets the kernel preempt them. Nice 19 was
  not taken: a saturated host would time batches out. Priority does not protect a CPU quota or the memory
  bandwidth: with all bulk threads busy, the median of ordinary `exact` queries rose from 8 to 12-14 ms on a contended
  32-core host. Bulk work therefore takes half of its threads beside ordinary work. The gain of that step alone is unmeasured.

## What went wrong

- The count of ordinary queries in flight was "all minus bulk". A bulk query leaves the first term one step before the
  second, so the unsigned difference wrapped around, and 1% of ordinary calls were shed beside a batch. The unit tests
  missed it, because their calls never arrived between a frame and the next turn.
- The connection's write buffer was at first outside the budget: up to 1 MiB for each of 8,192 connections.
- Health watches and reflection need no token, and at first drew on the budget: a thousand connections could have left
  busy clients 256 KiB. They now stay within a connection's uncounted 64 KiB.
- Treating an HTTP client's half-close as a disconnect would break clients that shut down their side and wait.
  It now cancels bulk work only, and the response is still sent.

## Other findings

- A stock Go client with `round_robin` and a retry policy still fails calls while one router hangs: Go has no hedging
  and no timeout per attempt. With `pick_first` on a router beside the caller, it fails none.
- HTTP had its own accept loop, timeouts and TLS code in Beast coroutines. It now shares the connection class with gRPC and uses
  only Beast's parser, which also removed most of its compile time.
- Asio runs all lookups of an event loop on one thread, so one unanswered DNS name delayed every reconnection. c-ares would
  avoid threads, but not follow `nsswitch.conf`. Each lookup now has a thread, shared by the callers of one name.

## Admission by cost

A request's shape does not show its cost. One vector, or a group limit, can cost a hundred times the median, and 150 such queries a second
made 53% of the others late. A search now gets four times the 75th percentile of the rows of recent searches, and then continues in the
bulk pool. The node tells the router at once, which otherwise hedges the query, counts it in its latencies and defers others for it.

Three servers on six cores, with 1,000 ordinary queries a second (one run each): beside 150 group limits of 40 ms each, none was late and
their p99 was 4 ms. Beside 300 vectors of 10 ms each it was 6 ms.

- **A mean of the cost** follows the costly client once that sends a sixth of the queries. Searches beyond the budget raise the percentile
  by a small step, so they become the norm only above 80%, as after a change to a costlier version.
- **One estimate per loop** failed, with 32% late: a loop whose only client was the costly one took it for the norm. In that run a vector
  cost 60 ms; the difference between the two runs was not isolated.
- **A smallest budget of 200,000 rows** demoted 2% of the ordinary queries of the peak hour once a search's cost counted its refined and
  rescored rows, against 0.07% before. With 1,000,000, costly vectors made 30% of the other queries late.
- **A cost without cells.** Such a vector ranks all cells several times, and looks up each in every round, so it ran for half of its
  13 ms at the ordinary priority. Counting the lookups, and checking the budget before a refining step, left 30% late. Counting the ranked
  cells too, with a smallest budget of 400,000, left 0.1% and 2.2% (two runs). That demotes 0.17% of the queries of 45M easy items.
- **New arrays after each demotion.** A paused search takes its loop's memory along, and the next one faulted in megabytes. Displaced
  searches are now reused: 0% and 0.7% late, with 18% less CPU time in the search threads.
- **Too many cells.** Those runs had an index of 5,056 cells. Once a prior needed a larger gain, training chose 10,112, and 31% and 37%
  were late again. The budget is a multiple of the ordinary cost, which had risen, and the six cores saturated. Nice 12 for bulk work
  left 29%. Training charges 100 ns per probed cell, where about 450 were measured. With 500, none was late and the p99 was 3 ms (one
  run), although the recall of the mean of two queries fell to 0.949 in one test of that attempt. Training now charges 500.
- **A whole budget for a query that is known to be out of distribution.** Pausing it at a quarter of the budget took the late queries from
  42% to 6.5, 15.6 and 10.5% by itself. With the higher charge per cell too, none of 8,009 was late in each of three runs on another machine,
  and the p99 was 3, 2 and 2 ms, against 2 ms without the costly client. A costly query took 10.2, 14.1 and 9.5 ms.
- **Demoted sub-queries as outstanding work** hid the ordinary load from replica choice, and made 0.3% late in virtual time.

A body of 30 MB took up to 6 s to refuse, most of all when the JSON parser quoted its line breaks in an error. The scan before the parser
now refuses long lists and gaps in 0.1 s. One string or number of that size still takes 0.4 to 0.7 s, on a bulk thread.
