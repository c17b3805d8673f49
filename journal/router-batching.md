# Batching in the router

## Problem

The first design batched only what had accumulated during one turn of the event loop. At 80,000 QPS over
24 threads that was 2.6 sub-queries per frame, and the hosts reached their packet limit with half of
their CPU time idle.

## Options

`scripts/benchmarks/tail_latency.py batching`: 12,000 QPS over four router threads; medians of three runs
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
