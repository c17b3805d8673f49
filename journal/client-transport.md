# The C++ client's transport

## Problem

`lockstep bench` spent 120 to 140 us of CPU per call, on a client thread that saturated below 20,000 calls a second.
Each call also crossed from a sleeping sender thread to the client's thread. Both delays count in the measured
latency, and a user's program pays the first too.

## Options

| Option | Result |
|---|---|
| More clients on the gRPC library | What 0.1.0 did: two threads per 5,000 calls a second, and 15 cores for 80,000. |
| nghttp2 on an Asio loop, as the router's frontend has | Chosen. The hedging and failover policy is unchanged. |
| A private transport for `bench` only | Not built. It would measure something other than the client that users get. |

The load generator now runs its schedule as a timer on the client's loop (`SearchClient::ScheduleTask`), so a call
starts without a handoff. All calls that start in one turn of the loop leave in one write. The two changes were
measured together only.

On an otherwise idle 32-core AMD EPYC virtual machine, against three servers on loopback with 2,000 items and k = 300.
The two load generators ran in turn, three times for 1.5 s each; the table has the medians. CPU time includes checking
each answer.

| Calls per second | Clients | CPU us per call: 0.1.0, new | p50 ms | p99 ms |
|---|---|---|---|---|
| 5,000 | 1 | 141, 92 | 0.58, 0.39 | 2.0, 1.2 |
| 20,000 | 1 | 63, 46 | 1.7, 0.56 | 37, 2.2 |
| 80,000 | 16 | 192, 80 | 375, 0.65 | 565, 105 |
| 80,000 | 4 | 69, 44 | 168, 0.75 | 320, 41 |

The cost per call falls with the rate per thread, which points to wake-ups and not to the protocol. The p99 at 80,000 is
unexplained: about half of it is the generator's send lag, and in another run the lag was confined to the first 400 ms.

## What the library had done for us

These had to be written again: failing at once while a channel is in backoff, but queueing during the first
connection attempt; finishing calls on a connection after GOAWAY; pings that detect a silent server; ALPN and SNI; the
mapping of HTTP statuses and stream resets to gRPC codes.

The test that a backlog of calls does not starve replies had assumed that starting 2,000 calls takes longer than one
round trip. The faster client cannot be relied on to be that slow, so the test now keeps the queue non-empty until a
reply arrives.

A test with a 4 MB response took 10 s, which looked like a stall in flow control. It was the shutdown of the gRPC
library's server in the test, after the calls had ended.
