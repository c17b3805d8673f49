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

## Three waits

Six servers of two threads on one machine, 600,000 `easy` items, three sub-queries per query, 16,000 QPS (85% busy), 1% stragglers.
Medians and ranges of three alternating runs of 2 s:

| Change, alone | p50 ms | p99 ms | CPU us |
|---|---|---|---|
| None | 3.07 (2.54-3.23) | 12.5 (10.0-12.7) | 648 |
| Replies leave after each router's searches | 2.54 (2.23-2.70) | 11.4 (8.4-23.9) | 665 |
| Peers' sub-queries come first | 2.84 (2.75-3.46) | 11.9 (10.6-16.8) | 634 |
| Calls of one packet skip the pacer | 2.73 (2.47-3.13) | 10.8 (10.3-29.1) | 630 |
| All three | 2.37 (2.04-2.54) | 10.5 (10.3-11.4) | 647 |
| All three, and client groups of a quarter of the latency | 4.39 (3.33-4.57) | 19.2 (16.3-20.6) | 644 |

Only the median with all three is clear of the noise. The order can do nothing alone, since all replies then leave together. The
larger groups halve the frames (0.47 against 1.08 per query), which may pay where packets are costly, and lose here.

In a profile, no function of the router or of the node's serving code had over 0.6%, so their CPU time was left as it is.

## A server without the version

The plan was to forward the whole request, so that the holder plans and merges. But around an activation the holders are the
bottleneck, and the other servers are idle. With 600,000 `easy` items at 6,000 QPS (three runs), a server spends 387 us (374-393) on a
whole query. A node spends 315 us (306-341) on the same search as one sub-query, and its router 136. So the query is forwarded as one
sub-query, which also needs no second protocol, keeps every check and hedge, and works with peers of 0.2.0.

What remains is a round trip, which the client avoids: `was_forwarded` makes it prefer other servers. The answer names no address,
because a client may know a server by another one.

The first rule left a holder only at 32 outstanding calls, and scattered over partial copies only at three times their cost. On 12
machines at 80,000 QPS, the six holders then saturated in bursts while the six servers with a third each stayed idle. Nodes without
samples are assumed to be as slow as the mean, so a comparison in the router could never favor them. The client now compares its own
latencies, which include every queue, and a server with a partial copy uses it without a penalty.

## Choosing servers by latency

That rule still reacted too late. With four of nine one-thread servers whole, their loops were 80% busy and the other five 3%, although
planning and the protocol are 230 of a query's 520 us there, and any server can do them. Late seconds had 10 to 20 hedges per 100 queries,
all within the burst of 100 ms: the budgets that routers and clients had saved let them double the work when it was highest.

The C++ client now ignores `was_forwarded`, and chooses the lowest (outstanding calls + 1) x latency^p. The table has the p99 in ms of a
rollout held before its activation: 2M `easy` items, 7,500 QPS (52% of nine threads), one run of 8 s per cell, on a virtual machine
without AVX-512 VNNI. Cells marked * lost over 6% of a core to the host.

| Routers' hedges | Old client | p = 1 | p = 0 | p = 1, no client hedges |
|---|---|---|---|---|
| Unchanged | 58* | 30 | 41 | 22 |
| Not before twice the late node's own time | 45 | 37 | 31 | 24 |
| A bucket of 768 shards instead of 4,096 | 46 | 49* | 22 | 18 |
| Both (chosen) | 43 | 35 | 31* | 41* |
| Both, and loops keep searching beside a backlog in the pool | 37 | 40 | 31 | 24 |
| Only a failover | 35 | 24 | 21 | 21 |

- The client's choice is worth about 10 ms, and its hedges cost as much. Its hedge delay is now at least twice its mean latency, which
  cut its hedges by a third at 55% load on whole servers, with no clear change of p99 (20 to 33 ms against 20 to 29).
- The two changes of the router's hedges are within the noise here. The first cut the hedges among a hot shard's replicas from 198 to 116
  in virtual time.
- With p = 1, a server that had been slow once stayed nearly idle for a second; p = 0 cannot see a slow host at low rates. It is 0.5,
  which was not measured against the two. In virtual time, one of four routers that is five times slower gets 3% of the calls.
- Wrong guesses: that staging takes CPU time from the serving threads, and that a loop should keep searching while its pool has a backlog.
  Late seconds also occur while nothing is staged.

Five runs of the whole rollout on nine servers at 40% load, on `9baade8`, had worst windows of 20, 33, 20, 26 and 34 ms and no failure, against
32, 67, 26, 51 and 27 before. The index also changed in between. Two still miss 30 ms: four threads carry 3.6 threads' load, the others can
take only its planning and one set of thirds, and a third of this catalog costs most of what the whole does.

The other cases, on twelve one-thread servers at 1.4x, one run each (`cutover_cases.py`). These are 500,000 items, and the builder gave the
new version an index that costs 1.44 times the old one, so the load after the activation is higher than stated:

| Hosts per copy | QPS | Case | Failed | Worst window's p99, ms |
|---|---|---|---|---|
| 1 | 6,400 (35%) | Old clients; killed in the main wave | 0; 0 | 32; 44 |
| 1 | 9,600 (53%) | Killed in the first wave; at the activation; in the restoration; rollback | 0; 0; 0; 0 | 69; 63; 89; 93 |
| 1 | 9,600 | Old clients; killed in the main wave | **111; 23** | 106; 142 |
| 2 | 4,000; 6,500 | Killed at the activation | **37; 1,034** | 403; 354 |
| 3 | 2,800; 4,800 | The same | Refused up front | |

Each run's failures fell within one second, 10 s or more after the activation, which is about when the old version is retired. The cause was
[merging on a full node](staging.md#merging-on-a-full-node); one run of 200,000 `trained` items did not show it. The run with 1,034 failures had a peak of 94% of the predicted capacity:
the planner accepts any peak below saturation, and predicts with the cost of the old version.

## A server with an old disk

Without etcd, a restarted server answered from its saved table until it had fetched the one that its peers announced. Waiting whenever a
node announces a newer table would delay queries at each of a rollout's many tables. A router therefore waits only after its start or
4 s without contact: until all peers have answered or failed, or for 100 ms if one has.
