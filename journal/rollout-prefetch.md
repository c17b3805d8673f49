# The time below the replica count

## Problem

At 1.4 times the steady memory, the peak hour had two replicas for [104 to 125 s](replica-layout.md#the-time-at-two-replicas), and carried
60% of its steady rate meanwhile. Only the 15 s of `--retain` were required.

| Step of a node with six shards | Before | Limit | Why it was slower |
|---|---|---|---|
| Unloading | 3 to 12 s | None | The memory counted as free only after a `MADV_FREE` and a sleep per huge page. Each wake-up waits for a core at nice 10 (from reading the code). |
| Reading 1 GB | 5 to 35 s | 1 s from the local disk | The network, the pacer and `SCHED_IDLE` |
| Merging 5.6M rows | 7 s and more, up to four in turn | 1 s on seven threads | One thread |
| Replaying 2M changes | 5 s | Under 1 s, for an eighth of them | It parses the changes of all shards. Unchanged. |

## Decisions

**Prefetch.** Before the trim, a node copies the new segments of its shards into its disk cache.

| Option | Outcome |
|---|---|
| The controller names the segments in the table | Not built. It would be exact, but needs all later waves solved at each step, and nearly doubles the table. |
| The node assumes that it keeps its shard numbers | Chosen. That holds for mirrors, so a node without one prefetches nothing. A wrong guess costs only the transfer. |
| The trim does not wait | Not built. Without a dead host, it follows the first wave at once. It waits up to a minute, and a rollback does not. |

One mirror reads each segment from the store, and the others wait for its copy. They first waited only 9 s, but the store of the
separate machines needs 30 to 78 s for a segment when all nodes read, so each would have been read three times.

The first version lost the restoration's segments: the cache was trimmed in the 0.2 s between the retirement and their assignment.

**Unloading** returns pages to the pool at once, and the release thread marks those that no load has taken.

**Half of the threads** load and merge below the replica count, without idle priority or staggering. The first version did so at any load.

Six servers of 5 threads on a quiet machine of 32 virtual EPYC cores, 22.5M `trained` items, 4,000 QPS and 10,000 changes a second, with a
shortened timeline. Three alternating runs; the three changes were not measured separately.

| | `752d0813` | All three, at any load |
|---|---|---|
| From the trim to the activation, s | 39, 37, 37 | 18, 18, 16 |
| From the retirement to the third replica, s | Not within the run | 8, 8, 8 |
| A merge of 16 shards, s | 11 to 14 | 3 to 7 |
| The worst window's p99, ms | 57, 45, 52 | 106, 51, 63 |

The phase halved, but 18 merging threads raised the median from 6 to 12 ms in it, although they run at nice 10. So a cluster hurries only if its
recent load has kept 30% of its threads busy. Below that, two replicas carry the load, and the tail matters more than the time.

## What delays queries on one machine

The bare round trip's p99 stayed at 4 to 7 ms in every bad window, so the machine as a whole did not stall. The slowest queries spent 13 to 24 ms
searching, against 6 in the median window.

- **The start of a merge.** Six running merges left the p99 at 19 ms, but the windows in which they began had 34 to 63. A merge began by
  zeroing its whole buffer, which is a first touch of 1 GB of new huge pages per server. It now zeroes only reused pages, and touches the
  others as it writes them.
- **Two replicas.** Routers hedged 0.29 to 0.47 times per query, against 0.14, and the work per query rose by up to a fifth until the lists were divided.
- **A router that stops hedging.** On a shared machine, one slow reply kept a router from hedging to that node for 13 s, so every straggler
  took its 100 ms. The node's processing time now ages.

The same machine and catalog at 2,560 QPS, which is below that load, in three alternating runs of 130 s. They end during the restoration, and recompute no answer.
`ab6e29c7` also has changes of the router and the scan, so the gain is not that of staging alone. The hypervisor disturbed the first run of `752d0813`.

| | `752d0813` | `ab6e29c7` |
|---|---|---|
| The worst window's p99, ms | 51, 29, 25 | 20, 17, 27 |
| From the trim to the activation, s | 37, 37, 38 | 35, 37, 35 |
| Segments of the new version that a server read from its disk | 0 | 11 to 24, but 4 to 11 in the second run, for an unknown reason |

On loopback the prefetch alone gains almost nothing, because merges on one thread take most of the time. Its gain on separate machines is not measured here.

## What remains

- The withdrawal of trimmed replicas is spread over 6 s, and the node that keeps its shards loads only after it has divided its lists.
- Dividing and joining encode every row again, at 1.1 to 1.8 µs. The codes cannot be copied, because a row's scale is rounded to a step
  that its block shares, and its fine code depends on that scale.
- A full node with nothing to evict [still drops its lists](replica-layout.md#a-trim-of-few-shards) before it replaces them. Avoiding that needs lists that
  can be freed by ranges of cells while queries read the others.
