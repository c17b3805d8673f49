# Batching in the router

## Problem

The first design batched only what had accumulated during one turn of the event loop. At 80,000 QPS over
24 threads that was 2.6 sub-queries per frame, and the hosts reached their packet limit with half of
their CPU time idle.

## Options

`experiments/query_path_designs/run.sh`: 12,000 QPS over four router threads; medians of three runs
on an idle 32-core machine. CPU time is per query.

| Interval | One replica choice per group | p50 ms | p99 ms | Router us | Nodes us |
|---|---|---|---|---|---|
| 0 | no | 1.31 | 4.35 | 252 | 311 |
| 0 | yes | 1.27 | 3.29 | 242 | 298 |
| 1 ms | no | 2.87 | 5.69 | 198 | 282 |
| 1 ms (chosen) | yes | 2.95 | 6.04 | 168 | 229 |
| 2 ms | yes | 4.86 | 8.91 | 142 | 204 |

The shared choice alone saves 4% of the total, the interval alone 15%, and both 29%. An interval of 2 ms
saves 39%, and doubles the delay that each hedge and second round adds.

A thread waits only while at least two concurrent calls arrive per interval, so a light load and a
single closed-loop client see no delay. A closed-loop client with a few concurrent calls can lose
throughput; that was not measured.

In a profile of a saturated router, planning was about a third of the time, the kernel 15%, copying and
allocation 17%, the merge 6%, and nghttp2 and protobuf 4% each.

## An interval that follows the latency

The fixed millisecond slept the whole loop, so a query paid it as a request and again as a reply, and in a server
its peers' sub-queries would have paid it too. It was also wrong for every network but one: 144 nodes needed 6 ms.
Now only new calls wait, for at most half of the measured sub-query latency. A congested network raises that latency
and so lowers the packet rate.

The larger gain was in the client, which sent each call to the next router in its own packet. On six servers at
80,000 QPS (single runs of 20 s; the hosts' noise changes between runs):

| Client | p50 ms | p99 ms | p99 of a bare round trip beside the load, ms |
|---|---|---|---|
| One packet per call | 16.2 | 47 | 14 to 18 |
| Groups of an eighth of the latency, each to one router | 11.3 | 32 | 9 to 11 |
| The same, with one client per generator instead of two | 13.3 | 35 | 11 to 13 |

The second row also has the cover change of [server.md](server.md), which lowered the sub-queries per query from
2.53 to 2.27; the two were not separated.

## A router beside its caller

A router started a client's group at once, since its calls had already waited. A client on the same host has a short latency, though, and so
groups of about three, each of which costs a packet to every node. The hosts' packet rate limited that layout. Nine nodes, 80,000 QPS, 12 s and
one run each; the range is over the eight routers' hosts:

| Further wait, of a sub-query's latency | Connections per router | Frames per query | Router's CPU s | Median second's p99, ms |
|---|---|---|---|---|
| None | 2 | 0.9 to 1.3 | 13 to 18 | 8 to 22 |
| Half (chosen) | 2 | 0.5 to 0.8 | 12 to 19 | 9 to 27 |
| Half | 4 | 0.8 to 1.2 | 15 to 22 | 8 to 26 |
| All, up to 4 ms | 2 | 0.35 to 0.45 | 11 to 18 | 12 to 26 |

The p99 follows the host more than the setting. The wait is for the margin of a node that takes its failed partner's packets. A server still
starts a group at once.

## The client's interval on 24 servers

The clients set the frame rate: a server's thread gets a group only every 5 ms, so gathering there would cost more waiting for the same gain. Four runs of 50,000 to
63,000 QPS, with one run each, had 49,000, 53,500, 56,600 and 58,000 frames a second, and 26.4, 28.4, 29.0 and 29.2 cores in the kernel. That is about 0.3 ms of CPU time per frame, whatever its
bytes. At 80,000 QPS and a latency of 13 ms, an eighth would mean 87,000 frames a second. The interval is now a fifth of the latency and at most 4 ms, for
55,000 frames and 0.5 ms more of mean wait. That choice is an extrapolation.

On a quiet 32-core EPYC, eight one-thread servers with 4,800 `exact` items delayed each reply by 10 ms, and one of them received 5,000 top-300 queries a second from one client.
Three alternating runs of 5 s, with all changes since `df941c1b`:

| | Frames per query | That server's loop, us per query | Another server's loop | p50 ms |
|---|---|---|---|---|
| Before | 1.10 to 1.13 | 111 to 132 | 17 to 20 | 12.6 to 13.1 |
| After | 0.78 to 0.80 | 95 to 100 | 11 to 14 | 13.4 to 13.7 |

Without its own node's part, the router takes about 85 us, against an aim of 25. Its profile on separate machines is flat: over half is the kernel, and the merge, the largest
function, has 4.5%. Nothing in it was optimized.

## The profile with log positions

On 24 servers at 67,000 QPS the event loops took 10.5% of a host. The router's largest function, the merge, had 0.4% of the host, and planning about 2%. On one shared machine with 24 servers,
no function of the log positions and pins reached 0.2% of a loop's time, and the kernel's wake-ups and context switches had a third. So nothing in user space was optimized.

Not built, with estimates from that run's counters:

| Idea | Estimate |
|---|---|
| A saturated server tells its clients to use other routers | A loop's time rose by 0.07 cores per 1,000 routed QPS, so the busiest host would gain about 0.25 of 5 search cores. It needs a field or header in both clients |
| Announce the log's end after 100 ms of silence instead of 50, and let a cancellation serve as the ping | 15% of the packets between servers, for 50 ms more staleness |
| Similar queries go to the same mirror | It splits a group over three mirrors, which triples the frames |
