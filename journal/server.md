# One process per host

## Problem

At the peak load the searches need about 8 cores, and the layout had 96. A query waited for a batch timer, a
router thread and a node thread, and 18 router hosts existed only to spread packets.

## Options

- **Two sets of threads in one process.** The least change, but a local search still costs two wake-ups, and the
  peers' sub-queries cannot share a batch with the local ones. Not built.
- **The node on the router's event loops** (chosen). `cluster::LocalNode` carries the same frames as a socket, so
  the checks of P1 to P4, hedging and fault injection needed no second copy. Copying the messages costs under 2% of
  a server's profile.

The loop calls `RunPendingSearches` itself. As a posted handler it would let a stream of peers' frames delay the
router's own work for up to 1,024 handlers.

## What a local node broke

| Assumption | Failure | Change |
|---|---|---|
| Any node's frame confirms the router's table | A server that is cut off would confirm its own table, and deny a new space with `FAILED_PRECONDITION` | Only a peer confirms |
| Every query reaches other processes | A server with every shard would never learn of a newer table without etcd | It pings peers every 100 ms while it has queries |
| All sub-queries have one latency distribution | Local and remote ones differ tenfold | Two hedge delays; stale estimates return to the remote mean |
| Outstanding work shows a node's load | A thread sees its local work but not its peers' own, so equally busy servers would swap queries | The local node's outstanding work does not count |
| The cheapest node per shard makes a good cover | With one misplaced shard in a mirrored layout, a query used 2.5 nodes instead of 2 | The cover starts locally and favors the peer that completes it: 2.2 |

## A busy connection

A loop that has not blocked for 2 ms divides its next group among the loops that are blocked. Moving whole
connections was rejected: it cannot help one connection, and a TLS stream with calls in flight is hard to move.

## Abseil's mutex

Debian builds Abseil with deadlock detection, which takes a global spin lock in every `Lock`. It was found in a
ThreadSanitizer report, and `main` turns it off. ThreadSanitizer also cannot see that library's synchronization;
`common/testing/tsan_support.cc` wraps its calls.
