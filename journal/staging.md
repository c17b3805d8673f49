# Staging beside live queries

## Problem

A node loads about 6 GB during a rollout, on the cores that answer queries. Loading must not raise the
tail, the accounting must match real memory, and an idle or empty node must still load quickly.

## Rate

All loads of a node share one byte rate, at nice 10: 128 MiB/s under load, halved while the mean
sub-query latency is above its level without staging, and 8 times as much when idle. The floor of a
quarter exists because a rationed rollout raises latency by itself (shards drop to two replicas, and
queries fan out further), so a pacer without a floor would stall on a signal that it cannot improve.

On 12 one-core nodes at 8,000 QPS (4.8M items, steady p99 3.3 to 3.8 ms):

| Rate | Time to active | Worst 5 s window's p99 |
|---|---|---|
| Default, two runs | 6.8 s, 8.6 s | 9.8 ms, 9.0 ms |
| Uncapped, one run | 3.4 s | 11.0 ms |

We expected the cap to hold the worst window within 1.25x of steady. At this size it gains little:
the cores are 80% idle, and the uncapped load is over within one window. What raises p99 to 9 ms under
the cap was not isolated. The candidates are the wider fan-out at two replicas, the staging thread
holding a node's only core for a 1 MiB chunk, and the hypervisor's work to back fresh memory.

## What failed

- **Warm-up and fetches shared one budget.** Replicas that stayed cold used most of it and starved the
  fetches of the next ones. With 48 replicas per node that are cold for 5 s, the rollout was active
  after 48 s. With a budget each it takes 24 s (one run each).
- **Only the receiver was paced.** An empty node is idle, so it could pull 1 GiB/s from peers at peak
  load. Senders now charge their own pacer. This came from reading the code; it was not measured.
- **`SCHED_IDLE` and a 100 us scheduler slice** for the staging threads were built to compare with
  nice 10, but the host was too noisy in that run to tell them apart. `SCHED_IDLE` cannot give repair a
  minimum rate on a saturated node, so nice 10 stayed.

## Memory beyond the accounting

Anonymous memory above `index_bytes`, in MiB, on a node with 48 replicas after three rollouts (1M
items, one run each):

| Configuration | Excess |
|---|---|
| A thread per resident replica, jemalloc's defaults | 93, unchanged after 12 s |
| With jemalloc's background thread | 66 after 12 s |
| With immediate purging | 50 |
| Also without thread caches | 26 |

We had assumed that a parked thread costs only its stack. Each kept 0.5 MiB of allocator cache, and
the arenas of threads that had ended were never purged, because jemalloc purges only during
allocation. Now the background thread is on, a staging thread ends when its replica is warm, and one
thread unmaps all replicas.

A third excess was found by the fault suite: gRPC grows a stream's receive window until a paced reader
has a whole segment in the heap (60 to 150 MB with 54 MB segments). The window is now 2 MiB.

## Disk cache

Least-recently-used eviction was rejected without a run. A segment that refreshes have reused for a day
has the oldest file, and is exactly what a rollback needs after the next rollout. The cache keeps named
versions, and falls back to recency only after a restart, when the node does not know the version
before the active one.
