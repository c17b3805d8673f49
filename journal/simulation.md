# The cluster simulation

## Problem

A fault test on real processes takes seconds and sees one interleaving. The rollout protocol has races
between tables, reports, leases and elections that need thousands.

## Design

`src/simulation` runs the real leader, election, archive, members, blocklist followers and `gc`, and the real
`node::Reconciler`, `router::Engine` and `router::ReportBuilder`, on one seeded event queue. etcd, the store,
loads and searches are models. Processes crash, lose disks, pause and lose etcd; watch events and frames are
delayed; writes arrive after their timeout; etcd and the store stop and are restored. An operator sends random
commands, each twice, and another edits the blocklist. The admin service, validation and upserts are outside
its reach; the cluster tests cover those.

The first simulation had its own event-driven copies of the leader's loop and of membership. They drifted: they
lacked the founding of a cluster, the conditional registration, the archive and the blocklist. Options for running
the real ones:

| Option | Outcome |
|---|---|
| Rewrite them as state machines with callbacks | A blocklist update is up to ten dependent calls, and would be much harder to read. |
| Call their steps from events, with instant I/O | No other process could run between two calls of one step, which is where the races are. |
| Fibers behind `cluster::Coordinator` and `TaskScheduler` (chosen) | The code keeps its loops and blocking calls. A crashed process unwinds with its I/O cut off. |

The cost is about 1.2 s per seed instead of 0.2 s, on a loaded machine: tables and reports are now serialized,
and the leader decides every 100 ms. Context switches are 2% of it. With 1,000 nodes each member decodes every
table for itself, and the run takes over 9 minutes instead of 3 ([since reduced](ci-time.md)). The same interface runs the real threads on an
etcd in memory under ThreadSanitizer, which reported a lock removed from `EtcdMirror` at once.

Half of the seeds inject one fault at a time, and then no query may fail. The others overlap faults, and
only safety is checked. Each run ends by healing the cluster and requiring another complete rollout.

```sh
build/release/simulation_test --first-seed 1 --seed-count 600
build/release/simulation_test --large --gtest_filter='*Thousand*'  # 1,000 nodes, 480 shards
```

Seeds 100 to 699 gave 26 simulated hours, 6,319 activations, 18,337 faults, 33,264 blocklist changes and 1.26
million checked answers, with no violated promise.

On the first simulation, to which the seeds in the next two tables belong, seeds 1 to 4,200 gave 167 simulated hours, 47,515 activations, 124,537 faults and 8.1 million checked
answers, with no violated promise. Two of them (1575 and 3241; 12 nodes, 9x skew) failed because the final
rollout was refused for memory: a livelock of [the planner](planner.md#a-livelock-that-looked-like-a-shortfall),
since fixed. All 4,200 seeds now pass. The 1,000-node run passed with 4 activations and 2 faults.

## Bugs that it found

| Bug | First seed |
|---|---|
| With two zones, a partial wave left both floor replicas of a shard in one zone | 48 |
| Replicas of a retired version counted as 0 bytes while unloading was suspended, so assignments exceeded a limit | 95 |
| Restoring the active version's zone spread evicted the previous version's floor | 112 |
| One write repaired the active version at the expense of the previous one, and rolled back to that one | 221 |
| A draining node that restarted dropped replicas that the floor still needed | 1191 |
| Staging moved an extra replica back and forth, and the dry run reported that as a shortfall | 1575 |

## Planted bugs

Each was one changed line, run alone against seeds 1 to 40.

| Planted bug | Seeds that failed | First report |
|---|---|---|
| Unload without the routers' confirmation | 40 | P8: unloaded while a router routes to it |
| Report `active` without confirmation | 22 | P5: query at an older epoch |
| Activate with two zones missing | 4 | P8 |
| Ignore request ids | 4 | P9: a retry acted again |
| Never adopt a newer table | 25 | P9: no progress |
| A failed replica does not reject the rollout | 10 | P9: no progress |
| The node ignores its limit | 31 | Index bytes above the limit |
| Model etcd ignores the table's revision | 37 | P5: the number decreased |
| The model node searches another version | 38 | P1: not the top k |
| A loading replica covers an eviction | 0; seed 3 after the model changed | P7: one replica left |
| Trust a report older than the assignment | 0; seed 95 | P6: routable while cold |
| Trust reports from an etcd backup | First at seed 27 | P7: one replica left |

Bugs planted in the real control plane, against seeds 100 to 139:

| Planted bug | Seeds that failed | First report |
|---|---|---|
| A takedown does not wait for the routers | 30 | P12: a blocked id in an answer |
| `gc` is not told of the blocklist | 35 | P12: its blob was deleted |
| The leader's write ignores the table's revision | 18 | P5: the number decreased |
| The leader adopts no newer table | 33 | No leader, or no progress |
| A missing blob is not restored from the peers | 0; 5 once a restore of the store also restarted the controllers | P9: no progress |
| A router registers with an old blocklist, or an old table | 0 and 0 | None: it catches up from the nodes or its watch before it has a new lease. `tests/test_takedowns.py` blocks the load of the list to cover the first. |

Wrong guess: seed 221 first appeared to detect a planted bug, and it failed without it too. A detection
counts only if the same seed passes on the unchanged code.

The simulation missed three bugs that the fault suite found on real processes
([control plane](control-plane.md)). Its backups held no reports, which is now modelled. It still does not
check that a version is idle when it is retired, or that some process holds a reported activation; unit
tests do.
