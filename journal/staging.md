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
  minimum rate on a saturated node, so nice 10 stayed at first; see the next section.

## What delays a query

Scheduler traces (`perf record -e sched:sched_switch -e sched:sched_waking`) of one node's core during a
rollout showed three things.

1. **The staging thread kept the core until the next 4 ms tick.** The 100 us slice did not help: it gives
   the thread the earliest deadline, and nothing ends the slice before the tick. The first touch of a huge
   page was half of the thread's CPU time (6 to 9 ms a page), but the kernel can preempt it.
2. **The third replica was restored as a repair,** at the full rate and without backoff.
3. **Transfers between peers** also run on gRPC's threads, at normal priority. This remains.

A test program sent 1,500 requests through a pipe to a thread that shares its core with two background
threads. Requests delayed by over 1 ms, one run each:

| Background threads | Core 20% busy with requests | 55% busy |
|---|---|---|
| None | 1 | 0 |
| nice 10 | 269 | 431 |
| nice 10, 100 us slice | 281 | 477 |
| `SCHED_BATCH`, nice 10, 100 ms slice | 33 | 214 |
| `SCHED_BATCH`, nice 19, 100 ms slice | 18 | 81 |
| `SCHED_IDLE` | 8 | 101 |
| `SCHED_IDLE`, 100 ms slice | 3 | 60 |

Its first version favoured the 100 us slice, because its busy loop read the thread's CPU clock, and that
system call lets the scheduler end a slice. A rollout's loads now use `SCHED_IDLE`, and other background
work `SCHED_BATCH` at nice 10, both with a 10 ms slice: above the default, and harmless if it is used in
full. A thread cannot leave `SCHED_IDLE`, so a starved load restarts. In 12 s of trace, the waits of the
query thread above 1 ms fell from 115 to 9, of which the staging thread caused 2.

On an idle machine, with 12 nodes at 8,000 QPS and one run per row unless a range is given:

| Configuration | Active after, s | Steady p99 | Worst window | Ratio |
|---|---|---|---|---|
| Before: nice 10, 100 us slice, 128 MiB/s | 6.6 | 3.5 | 5.3 | 1.52 |
| The restoration backs off | 6.6 | 3.8 | 6.4 | 1.71 |
| Also a CPU share of 10% | 14.6 | 4.1 | 5.6 | 1.37 |
| The same at 2.1x memory, so always three replicas | 26.2 | 3.8 | 5.8 | 1.51 |
| The same at 1.4x, two cores and a share of 5% | 10.1 | 3.5 | 6.4 | 1.84 |
| One core, 10%, `SCHED_IDLE` (chosen) | 10.1 to 15.6 | 3.4 to 4.0 | 4.7 to 5.8 | 1.39 to 1.53 |

**The gain in the trace is not established end to end:** the one run before the changes lies within the
range of the chosen design, which activates later. All rows poll the status over HTTP, without starting a
process; that change was not measured alone.

The wider fan-out is not the cause: the seconds with two replicas and no staging have the steady p99, and
three replicas throughout are no better. Two cores per node are worse. Both suggest a resource that the
nodes of one machine share (the disk, memory bandwidth, the hypervisor's page faults), which nodes on
separate machines would show.

With 144 nodes, `SCHED_IDLE` did not help: 11.3x to 13.0x, against 7.5x in one run without it. At
`--staging-rate=256KiB`, one window still reached 7.0x, and the others at most 1.31x. The byte rate is
thus not the only cause. Each node also spends 70 to 90 ms of unpaced CPU time on a new version's manifest
and samples (measured with 4.8M items), all at the same moment.

## Staggered starts

A timeline of the 144-node rollout showed up to 21 cores in the kernel for 1.5 s. One run each:

| Change | Active after, s | Ratio |
|---|---|---|
| None, with a request log | 2.6 | 14.5 |
| The CPU share also limits a node that is nearly idle | 4.1 | 6.4 |
| Nodes begin 100 ms apart (chosen) | 19 | 1.6 |

The wider CPU share was dropped: a tenth of a core on each of 144 nodes is still 14 cores. The 1.6 was the best
of six staggered runs, and the worst was 5.4. Three alternating runs of each side:

| Nodes | Ratio before | Ratio after | Active after, s |
|---|---|---|---|
| 144 | 10.7 (6.0-12.3) | 2.84 (2.40-4.27) | From 2.5 to 20 |
| 12 | 1.47 (1.44-1.64) | 1.31 (1.30-1.80), so no established gain | 17 for both |

The canary's nodes wait too, so a rollout pays the delay up to twice. What remains at 144 nodes is the change of
the table: about 2 core-seconds within 0.2 s, spread over etcd, gRPC, file creation and unmapping, none above a
quarter. Next: delay the saves and reports of tables that change neither the epoch nor the node's assignment.

Slower staging did not help 12 nodes: a CPU share of 5% gave 1.68, and 24 MiB/s gave 1.82 (one run each). Nor can
this machine resolve 1.25x, since 310 s without a rollout reached 1.70. The skewed case had measured 1.23 (1.22-1.28)
and the two-core case 1.71 (1.46-2.55) on another machine without staggering, against 2.28 and 2.79 here; those two
were not run alternately. Cold replicas had measured 4.5 with four clusters on one machine, and 2.15 alone.

## Fewer rules

A rollout of 5,000 items took 56 s at 50 QPS on a busy machine, and logged "cannot load". Any query put loads under
`SCHED_IDLE`, where they starved and failed in order to restart. Warm-up was charged as bytes, at 1 GB per CPU second, against
a rate that raised latency could quarter.

| Rule | Now |
|---|---|
| Halve the rate while latency is above its baseline (7 constants) | Removed. Slower staging had not helped (above), and a quarter of the rate would miss the 5 minutes at 45M items. |
| Warm-up charged as bytes | Charged as CPU time, and only after 16 rounds. A warm replica passes in 4, about 2 ms. |
| Idle below 5% of the threads | Below 10%, so that a host that is being replaced loads at full speed despite a few sub-queries. |
| `SCHED_IDLE` with any query; a starved load fails | Only on a busy node. A starved fetch continues at nice 10, without an error. |

On a machine at a load average of about 115, that rollout took 1.9 to 2.1 s and logged no failed load, against 3.4 to 4.3 s and
4 to 11 failed loads with release 0.2.0 (three runs each, side by side). The 56 s did not recur with either.

We tried to drop `SCHED_IDLE` too. Two clusters ran side by side, each on 16 cores: three nodes of two threads on three cores,
2.4M easy items, 40 to 49% busy. The figure is the median p99 of the 1 s windows while staging, over that of the steady ones.

| Fetches run | Three runs | Mean |
|---|---|---|
| Under `SCHED_IDLE` | 1.16, 0.95, 1.19 | 1.10 |
| At nice 10 | 1.36, 1.30, 0.96 | 1.21 |

The ranges overlap, and steady windows alone ranged from 2 to 21 ms. Together with the scheduler traces above, it stayed. A
busy node loaded about 20 MB/s per thread. A third of the CPU time of loading goes to the hypervisor's first touch of each page.

## The first queries

One server of six threads with 2.4M easy items, at 15,000 QPS on a quiet machine, one run:

| First 1.5 s of load | p99 of the first 100 ms | Of the others | Page faults in the loops, in the pool | CPU per query |
|---|---|---|---|---|
| After the start | 7.2 ms | 4.1 to 9.3 | 9,100, 4,100 | 319 us |
| Repeated | 6.9 ms | 3.6 to 8.3 | 400, 250 | 307 us |
| After an activation | 11.5 ms | 5.0 to 12.0 | 2,300, 800 | 343 us |
| Repeated | 8.3 ms | 4.8 to 10.2 | 870, 150 | 315 us |

We had expected the searchers' buffers to explain a first window of 153 ms on separate machines. Here they do not show, so
the search threads are not warmed. Replicas are in huge pages that the checksum has touched, and a version is merged and
searched before it is reported warm.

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

## Sources and streams

The peak hour's rollout waited for transfers: two streams per node, and every replica of a wave read from the store.

| Option | Outcome |
|---|---|
| Wait until a peer has the file in its disk cache | Not built. It adds a whole segment's time to each wave, and fails with a full disk. |
| Stream from a peer's memory while it fetches | Chosen. A node offers its buffer only once it has bytes, so two loads cannot wait for each other. The receiver checks the digest, so unverified bytes are safe. |
| The controller names the reader of the store | Not built. Every node derives the same turn from the table, and a node that waits in vain takes the turn. |
| A new gRPC channel per read | gRPC's executors grew from 21 to 34 threads over 24 cutovers, which a resource test caught. Channels are now kept. |

With these, a first peak hour on separate machines activated the refresh in 30 s, but the new space only after 340 s. The
host that returned empty received 85 MB/s while the others were idle. We had assumed that a host's network interface is
the limit. Plain TCP between these machines, in MB/s, one 3 s run each:

| Sender | 1 stream each | 4 to 16 streams each |
|---|---|---|
| A | 46 | 101 to 106 |
| B | 126 | 246 |
| A and B | 216 | 388 |

The limit is per pair of hosts, and [groups](replica-layout.md#groups) leave a returning node with one partner. So a
segment that peers already serve is read in ranges from all of them, over four connections each, and the store joins for a
repair. A range whose stream fails goes to another stream.

Peer transfers also raised a node's peak resident set by 13 MB, all of it freed pages that jemalloc kept: with immediate
purging, the peak equalled the limit. A decay of 1 s in place of 10 s lowers it by about 12 MB. Its effect on latency was not
measured.

With 200M items, a refresh took 190 s. Most replicas arrived within 30 s, but three took over 130 s: each read one stream from a saturated peer, at 6
to 11 MB/s, while such hosts read 60 MB/s from the store in four. A segment is now read from a loading peer in four streams too; the gain has not been
measured on separate machines. Leaving a slow peer for the store was not built, because all peers are slow when the store is the limit.

## Running out of memory

A node whose limit exceeded its real memory died in a rollout, and so did all others. The segment's `mmap` succeeded; the
next small allocation of any thread failed, or under a cgroup the first write would have met the OOM killer. Catching
`bad_alloc` in the staging thread is thus not enough. The node checks its headroom before and during a fetch.

Retrying alone would leave a rollout waiting on memory that the planner believes to exist, so the node reports a lower
limit. Reporting the headroom all the time was rejected without a run: on a shared host it changes constantly, and each
change is a table write.

The lowered limit at first left out the running fetches and any merged lists beyond their shares, so a node could hold more
than it reported. Cancelling those fetches was rejected, since they fail by themselves if the memory is really missing. New
reservations obey the lower figure at once, and the reported limit follows as the old ones end.

## Merged lists

The node's copy of the codes is 10 to 25% of a segment. Treating it as a cache that a rollout may evict would make searches
2 to 4 times more expensive exactly while shards have two replicas, so each replica reserves its share. Groups follow the assignment
and not the loaded segments, which would merge once per load. They end where shard groups do, so that evicting the third
copy drops whole groups.

For a refresh, one copy over both versions would match the reservation exactly, but a refresh of every shard would then scan
half dead rows. The changed segments get a group of their own, and the groups are rebuilt after the activation.

### Merging on a full node

Rationed rollouts failed queries within one second, 10 s or more after the activation. We had suspected the retirement of the old
version. A timeline of 1 s windows beside each node's replicas put it in the restoration, where all nodes grow their one group from
16 to 24 segments at once. The planner fills a node to its limit, so the new lists did not fit beside the old ones. The node dropped
the old ones first, and searched 16 routable segments without codes. The guess that new segments get queries before their merge was wrong.

A trimmed node also dropped its lists at once, because the replicas that were still unloading counted against its limit (from reading
the code).

| Option | Outcome |
|---|---|
| Report the group as warming while it is merged again | Not built. All nodes would withdraw at the same time. |
| The planner leaves room for a second copy of one group's lists | Not built. Below 16M rows that is up to a quarter of a version, so rollouts that fit now would be refused. |
| Always merge added segments apart | Not built. A staged version would have two lists per cell at its activation, when capacity is lowest. |
| Wait for unloading replicas, then drop staged lists, then merge the added segments apart, and drop lists in use last | Chosen. The group is merged whole once there is room, which is after the retirement. |

Twelve one-thread servers, two per copy, 500,000 `easy` items, 6,000 QPS, one server killed at the activation. One run each, back to
back; the steps were not measured separately:

| Planner | Worst second's p99, ms | Queries above 30 ms |
|---|---|---|
| Drops the old lists first | 415 | 1.2% |
| Chosen | 11 | 0 |
| Chosen, at 9,500 QPS | 8 | 0 |

A rollout beside a stream of changes still dropped lists in use, on 24 servers at once, and 216,000 queries were shed. A load
that left a waiting merge its bytes did not leave it the room for changes, which the merge also needed. Both now count that room, a merge
that replaces larger lists needs less of it, loads also wait while another merge runs or staged lists are released, and lists in use
stay while a replica drains. `MergePlannerWaveTest` has the sizes of that run.

The price: a node whose limit never has room for a second copy keeps two lists for that group, and pays a second lookup per probed cell.
Lists in use were still dropped if a trim freed fewer bytes than the remaining segments' lists take. A replacement that frees memory now goes
before loads and staged merges, and staged lists yield to it even if they are complete. Lists in use go first only if that does not suffice either.
A node cannot withdraw instead, because its mirrors may do so at the same moment.

A shard's only replica used to serve before its merge, at 16 times the cost. It now waits, but not for the loads of shards that other nodes serve. An
idle node merges on all its threads to shorten that wait: 48 small segments took 2.1 s on four threads against 4.0 to 7.3 on one, on a shared machine.
