# Hedging and failover in the C++ client

## Problem

A router can be killed, paused or cut off, and the hop to it can stall for 100 to 200 ms. No query may
fail for it, and the extra attempts must not add to an overload.

## Decision

- A call goes to the router with the fewest outstanding calls.
- It is hedged after the 98th percentile of call latency, tracked by stochastic approximation. Hedges
  and retries of shed calls share a budget of 5% of the calls.
- A router that has been silent for one hedge delay is suspect. Leaving it is outside the budget,
  since one paused router of two holds far more than 5% of the calls.
- A suspect router gets a copy of one real call every 100 ms, and returns to use when it answers.
  Sending it the only attempt would put each probe into the tail, and `GetEpoch` as a probe would
  readmit a router that cannot reach its nodes.
- Each client has one thread with its own completion queue, so call state needs no lock.

## Measurements

`lockstep bench --qps 1000 --duration 4s` against two routers on one shared machine, with 48,000 items.
Three alternating runs each; the ranges are in milliseconds. Other jobs cause the spread of p99.

| One router is | Hedging: p99 | p99.9 | Failed | `--disable-hedging`: p99 | p99.9 | Failed |
|---|---|---|---|---|---|---|
| Healthy | 2.5 to 5.1 | 3.7 to 9.6 | 0 | 2.9 to 13 | 3.8 to 23 | 0 |
| Stopped for 150 ms each second | 2.0 to 5.2 | 4.8 to 7.3 | 0 | 2.2 to 5.4 | 153 to 156 | 0 |
| Stopped for 2 s | 2.6 to 8.1 | 5.9 to 15 | 0 | 2.1 to 7.8 | 2.8 to 17 | 3 to 5 |

Choosing by outstanding calls alone keeps a stall out of p99; hedging saves the few calls that were
already there. At peak load, hedges were 2.1% of the calls. The alternatives to the probe and to the
98th percentile were not measured.

## What failed

- **The event loop starved its own replies.** The first loop handled one completion-queue event at a
  time, and a submission woke it through the same queue. gRPC polls its sockets only when the queue
  is empty, so once starting a batch took longer than the next arrival, no reply was ever read again:
  at 10,000 calls per second per client, `bench` fell to 0 QPS against an idle cluster. The loop now
  starts at most 64 calls and then drains the queue. The first guess was a slow load host.
- **`FAILED_PRECONDITION` was treated as final.** The fault suite cut one router off before a rollout.
  It refused the new space at once, which also cancelled the healthy router's attempt: 130 queries
  failed in 6 s. That code and `NOT_FOUND` now try the other routers.
- **Reconnection backoff hid a restarted router.** Its channel failed attempts at once for up to 1 s,
  while the other router was stopping or paused. Such a router now gets an attempt that waits for the
  connection.
- **Cancelled hedges closed connections.** gRPC can reset a stream whose headers it never sent, which
  nghttp2 treats as a protocol error. The router now ignores that frame.
- **Client hedges do little for node stragglers.** A query that meets one is already being hedged by
  its router, which is one round trip closer.

## Rounds

With `isolate router > kill router`, the first router answers `UNAVAILABLE` until its connections to the nodes are
back, which follows TCP's retransmission timer. Each router had one attempt, so queries failed for up to 0.7 s of
a 3 s timeout, in 2 of 7 episodes.

Holding the query in the router would delay every failover from a router that is really cut off, most of all for
stock gRPC clients, which do not hedge. So the clients repeat the round with a backoff. They do not after a shed or
refused attempt, so an overload gets no extra load, and a timeout below 50 ms never has a second round. The cost is
that a real outage is reported after up to 2.5 s, with up to 9 attempts per router, each refused without a search.

No query failed in 16 episodes (6 seeds) afterwards. The slowest answer took 1.7 s.

## Retries in the status

In an outage at 150 QPS, the status showed 2,467 failed queries a second, because every attempt of every round counted. A router
cannot recognize a retry: it may go to another router, and equal requests are common. So a client sets the header `lockstep-retry` once
an attempt has failed, and routers leave those, and gRPC's own retries, out of the reported rates. The same outage now shows 119 to 163.
The C++ client marks only after a router's error. Python cannot tell that from a failed connection, so it undercounts beside a dead
router. HTTP clients' retries still count.
