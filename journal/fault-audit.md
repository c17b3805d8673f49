# Fault audit

## Problem

The promises in [docs/concepts/guarantees.md](../docs/concepts/guarantees.md) concern what clients see while several
processes fail and versions change. The tests beside each module were written with its code and share
its assumptions. The audit was written apart from the product, by a model that changed none of it: it
records what clients and the operator send and receive, and judges only that record.

## Design of the suite

| Choice | Alternative | Reason |
|---|---|---|
| A network namespace per process, and nftables on a gateway | TCP proxies on loopback | Processes advertise their own addresses, and a proxy acknowledges the packets that a partition would drop. The price is that the suite needs root. |
| `lockstep bench --request-log` as the client, checks afterwards in NumPy | Python clients that check as they go | It is the real client library, and the same recorder runs on hosts without Python packages. None of `bench`'s own checks is used. |
| 1,000 distinct queries | Unique queries | Each true ranking is computed once, and repeats show whether replicas agree bit for bit. |
| Six clients | One | A client with failover and `min_epoch` hides a stale router. Findings 1, 4 and 8 appeared only in the single-space clients. |
| A query timeout of 3 s | The default of 1 s | The machine was shared, with load averages of 50 to 440 on 32 cores. 3 s is still below the lease, so a router that waits for an expiry fails. The suite asserts nothing else about latency. |
| A 50-line preload library for clock steps | libfaketime | Not tried: 0.9.10 does not convert the absolute futex timeouts that Abseil uses. Real steps were made on separate machines. |

## Findings

No run returned a mixed, incomplete or wrongly scored answer. Every finding concerns availability, the
blocklist, memory or what a command reports.

| | Promise | Found by | What happened | Fix |
|---|---|---|---|---|
| 1 | P8 | Reading, then `cut_from_etcd routers in retained` | A router without a lease counted as idle, so the previous version was retired while in use: about 150 failed queries per episode. | Nodes report each manifest's idle time too. |
| 2 | P9 | `split control_plane`, seed 11 | A rollout sent just after the partition healed was refused for good: "does not fit on 0 available nodes". | It is accepted, and waits, if it fits with the suspect nodes. |
| 3 | P5, P9 | `empty_disk control_plane` | The status went from epoch 2 to 0 and back, because the leader answered before any node had returned. | A leader without a table first waits for nodes. |
| 4 | P8 | Reading, then `split router in staging` | A cut-off router refused the new space at once, and clients took that as final: about 130 failed queries per episode. | Clients try the other routers. A router confirms its table with a node before it refuses a space. |
| 5 | Blocklist | `split control_plane`, seed 11 | `blocklist add` succeeded silently while no server had the change: all of zero routers had confirmed. | It warns if no router holds a lease, or one has vanished. |
| 6 | P7 | `test_peak_resident_set_follows_the_limit` | Fetches from peers added 60 to 150 MB to a node with 54 MB segments, against 10 to 18 MB from the store: gRPC buffered what the paced reader had not consumed. | The receive window is bounded. With a limit of 137 MB, the peak growth fell from 170-185 MB to 153-165 MB. |
| 7 | P5, P8 | Separate machines | With host names in `/etc/hosts` and no DNS server, every new gRPC channel waited for c-ares beyond the 3 s timeout of a call. Commands failed, and fetches of tables and segments from peers would always have timed out. | gRPC uses the system resolver. |
| 8 | P8 | `split control_plane in activating`, seed 12 | `activate` reported active although no process had the table; 226 queries in the new space failed. | A router or a node must have received the epoch first. |
| 9 | P7, P8 | `old_disk control_plane`, seed 13 | An etcd backup also holds the nodes' old reports. The leader took them as evidence, and made every replica unroutable for about 100 ms in 3 of 6 restores. | Node reports from before the adopted table are ignored. |
| 10 | Blocklist | Reading | A paused leader could append an old removal after a later, acknowledged addition. | It checks its leadership after reading the record, so create-if-absent fences the append. |
| 11 | P10 | Reading | A label was compared only with the active version, so a mislabelled version in the previous space passed. | It is also compared with the rollback target. |
| 12 | Blocklist | Reading the defaults | A new cluster on an old store only warned that it did not apply the old blocklist. | It refuses the first rollout without `--recover-cluster-id` or `--ignore-other-blocklists`. `up` set the latter, which still served the items; it now inherits the list. |
| 13 | P8 | Reading | A node's `/readyz` ignored the previous version and loads that were being retried, so a rolling restart could stop a shard's last replica. The suite's small segments load too fast to show it. | It waits for both. |
| 14 | P8 | `pause router` just after the other's restart | While one router hung, the client never retried the other, which had failed in its reconnection backoff. | It retries. |
| 15 | P8 | `lose_packets zone`, seed 21 | The client of a single router got no reply for 30 s, 24 of them after the loss had ended, while other connections to that router worked: 710 failed queries outside the fault. Clients of two routers lost none. The likely cause is TCP's retransmission backoff; the socket was not inspected. Keepalive allowed 20 s of silence. | The C++ search client closes a connection after 3 s of silence. `tests/test_stalled_connection.py` fails without that. The price: a call to a sole router that is paused now fails after about 5 s, even with a longer timeout. |

Findings 1, 5 and 8 share a cause: a condition over "every router that holds a lease" is true when
there is none.

The etcd, S3 and gRPC code was read for transaction limits, retries of ambiguous writes, compaction,
paging and keepalive. Findings 6 and 7 are the only mismatches; both are gRPC defaults.

## Errors in the suite

| Symptom | Cause | Replacement |
|---|---|---|
| The client of a single router failed for up to 1.9 s after that router had "recovered". | Neither the status nor `/readyz` shows connections, so faults could also overlap. | A fault of routers or nodes ends no sooner than 3 s after it is healed. Clients that know two routers are never exempt. The change was checked apart from its author. |
| A rollout stayed at "replicas to drain" after an etcd restore. The first guess was a leaked pin in the node. | `etcdctl endpoint hashkv` showed diverged members: their disks had been copied at different moments, which Raft does not tolerate. | All servers are paused during the copy. |
| A controller aborted after a clock step. | The preload library passed a negative timeout to the kernel. | It clamps at zero. |
| Servers exited with `Resource temporarily unavailable` in two runs at the same second. | Other test runs on the machine had used up its 32,768 process ids. Each server has about 69 threads there, 48 of them gRPC's. | None. The scenarios run as a pytest step of their own. |
| The operator gave up on separate machines, at 1.4x memory with a node lost. | That refusal is specified. | The operator retries, and `check_refusals` allows the refusal only while nodes have failed. |

The second, third and fifth replacement were checked apart from their author, in the second audit.

| Replacement | Verdict |
|---|---|
| Pausing all servers for the copy | As strict. No check changed, the copy precedes the load, and the restored state is as old as before. Copies from different moments are outside the documented procedure. |
| The clamp | As strict. It changes only a deadline that has already passed, and it still counts as passed. |
| Retrying refusals | Weaker in three ways, all now closed. It excused a refusal during any fault of a node, even a delay or a clock step; it did so at 2.2x memory, where the version fits without that node; and it doubled the permitted busy replies from 100 to 200. |

## Second audit

Another model, which had written neither the product nor the suite, read the changes from 004dd4c to 31d1cb0. It
wrote the fix of finding 15 and the stricter `check_refusals`; nobody else has checked those.

| Change | Result of reading |
|---|---|
| Reuse of replica memory | A buffer is recycled only after its last query. A load overwrites every byte, which cancels `MADV_FREE`, and computes the checksum from the destination. The new scenario `large_segments` exercises it: one node made 8 `mremap` calls in 20 s. Not tested: the kernel reclaiming pooled pages under memory pressure. |
| Cache of blocked rows | Each word holds the serial number of an immutable set and is stored whole, so a race can only lose an entry. The `ivf` scenario edits the blocklist under load. |
| Inherited blocklists | The first activation waits for the routers to hold the list. It is a union, so an id that one old cluster unblocked returns if another still lists it. |
| `lockstep etcd` | No defect, but the suite started etcd without it. It now uses it, and `etcd_member_data_loss` erases one member's disk. |
| Compaction, paced writes, the capacity gate, shedding | No defect. No scenario overloads a cluster or rolls out a slower version; those rest on the modules' own tests. |
| Loads at idle priority | gRPC's executor threads inherit the policy of the thread that starts them. Some had `SCHED_BATCH`; none had `SCHED_IDLE` on 52 nodes. With a busy loop on every one-core node for 30 s, no lease expired and rollouts took up to 3 s. |

### Lease collapse at 1,000 nodes

The question was whether a member can stay without a lease for good. Every error path of `ReportPublisher` and
`WatchPrefix` retries, and an expired lease is granted again. To test that, the stub cluster was confined to 2 cores
for 15 s, then to 8 for 25 s, and then given 16. One run each:

| `--reserve-etcd-member` | Leases after 2 cores | Most on 8 cores | All 1,000 on 16 cores after |
|---|---|---|---|
| Yes | 6 | 200 | 7 s |
| No | 7 | 149 | 7 s |

So no member is stuck, but the overload sustains itself on 8 cores, which suffice for the steady state, and the flag is
not its cause. The leader wrote a table about every 0.8 s throughout, which is its limit of 500 MB/s, as nodes
came and went. Members also list the 400 kB table again 100 ms after a failed watch, without backoff. Real members run
the same code, so an etcd that is short of CPU could do the same; here the stubs' own starvation adds to it.
Release 0.1.0 did not fix it; [the benchmark](measurements-0.2.0.md#1000-nodes-on-a-real-etcd) has the result with jittered retries and a compressed table.

## Runs

All on one shared 32-core machine unless stated. Each run is one cluster; a failed run is one with a
finding or an error listed above.

| Code | Form | Runs (failed) | Faults | Epochs | Requests |
|---|---|---|---|---|---|
| Before the last fix | Short and long, seeds 1 to 14 | 79 (22) | 1,190 | 1,217 | 6,756,459 |
| After the last fix | Long, seeds 13 and 15, the scenarios of the control plane, the regressions and overlapping faults | 8 (0) | 164 | 148 | 490,608 |
| Commit 6c0f9e7 | Long, seed 16: `node_failures`, `node_disks`, `zone_failures`, `store_outages`, `restarts_and_clocks`, `rationed_memory`, `ivf` | 7 (0) | 169 | 168 | 482,634 |
| Commit a323ddc | Long, seed 21, all 23 scenarios, on 16 cores. The failure is finding 15. | 23 (1) | 532 | 517 | 1,962,317 |
| Commit 31d1cb0, after its fix | Long, seed 22, all 23 scenarios, and `unstable_servers` with seed 21, on 16 cores | 24 (0) | 568 | 582 | 2,068,346 |
| Commit 84353da, with staggered starts | Long, seed 23, all 23 scenarios, on 30 cores | 23 (0) | 532 | 541 | 1,966,282 |

"The last fix" is that of the first audit. Seed 13 had shown findings 1, 8 and 9, and passed after the fixes.

One run of `high_load` (7,200 queries a second, 2.5 million requests) failed P8 with 89,000 shed or
late queries and no wrong answer. The machine's load average was about 140, and most failures came
outside any fault, so the cluster lacked the capacity that P8 presumes. Alone on 16 cores it passed
on a323ddc and on 31d1cb0, with about 353,000 requests each; the slowest answers took 42 and 17 ms.

### Separate machines

19 virtual machines: 12 nodes at 1.4x memory in three zones, two routers, three hosts with etcd and a
controller, and MinIO, with one core each, and the clients' host. Partitions dropped real packets, and a power
loss discarded unsynced writes.

| Run | Faults | Epochs | Requests | Result |
|---|---|---|---|---|
| 1 | Power loss of a node; a full and a one-way partition of a node | 22 | 128,353 | No violation; ended early by the operator's error above |
| 2 | A zone isolated, split, paused and powered off; a router paused, and cut from etcd one way; the control plane paused, and cut off fully and one way; power loss of etcd's majority, of the store and of everything; clock steps of 5 minutes in both directions | 30 | 357,240 | No violation. The slowest answer to the client of both spaces took 54 ms. |
| 3 | A zone split, paused and powered off; the control plane cut off and powered off; both routers cut from etcd one way | 8 | 69,780 | No violation. The slowest answer took 27 ms. |
| 4 | A node cut off fully and in each direction; a zone isolated, split, cut one way, paused and powered off; the control plane cut off fully and one way; both routers cut from etcd one way; 40% loss at a router; power loss of a node, a control host, etcd's majority, the store and everything; clock steps of 5 minutes in both directions; busy cores; a node and a control host destroyed and replaced | 115 | 221,698 | No violation in 21 faults. The slowest answer took 41 ms. |

Runs 1 and 2 preceded the fixes of findings 1, 8 and 9; run 3 used commit 6c0f9e7. Run 4 used 31d1cb0, `exact` versions
with segments of 2.7 MB, and `lockstep etcd`: the replaced member rejoined, and rollouts went on when another lost power.
Its operator could retry a memory refusal 1,000 times, because a replacement takes a minute.

During run 1, on a further host, a whole cluster with a directory
store lost power seven times, within a second after a build, a rollout, a blocklist addition, a second
build, a held rollout, an activation with a blocklist removal, and a rollback. Each result was present
afterwards.

## Third audit

A model that had written none of the product audited the changes since e3a6a86: the new `ivf`, servers, upserts, filters,
string ids, attributes and takedowns, also under overload, successive faults, memory pressure and power loss. It wrote the fixes of
findings 16 and 17 and the new checks, and nobody else has checked those.

| Addition to the suite | Reason |
|---|---|
| `catalog_client.py`, over HTTP | `bench` sends one tag filter at most, and no fault had met the HTTP API. It sends eight kinds of request. |
| Tags and attributes that are a function of the vector | An attribute from another version is then detected, with no bookkeeping for upserts. |
| Recall by kind of request, and on the rows that a version changed | P4 promises each, and a mean over all hides a loss in one. |
| `overload routers + FAULT` | Queries may be shed or late, but any other error is a violation. Other overlapping faults excuse every error. |
| `FAULT > FAULT` | The second starts within 0.3 s after the first is healed, and no query may fail. |
| `reclaim_memory`, by `MADV_PAGEOUT` | It takes the lazily freed replica memory that the second audit left untested. |

### Findings

| | Promise | Found by | What happened | Fix |
|---|---|---|---|---|
| 16 | P4 | The scenario `catalog`, with no fault | In a version with string ids, a JSON `exclude_ids` or `item_id` that is a decimal number of 2^63 or more was read as a hash. The excluded item was returned, and the item was not found. The API reference had a caveat for it. | A number also names the string that spells it. |
| 17 | P4 | Reading "an upsert is not measured" | An upsert of 1% rows unlike the training sample took the recall from 0.96 to 0.61-0.67, with exit status 0. The suite missed it, because its upserts follow the base's distribution. | [A lower outlier limit](ivf-calibration.md#what-failed): 0.98. An upsert is still not measured. On `two-tower`, searches by the id of an item from another model reach 0.88. |
| 18 | Beyond P8 | `isolate router > kill router`, in both runs on separate machines that had it, and in 2 of 7 episodes on one | The first router has no connection to a node yet when the second dies. Queries failed for 0.1 to 0.7 s. | Both clients [repeat their attempts](client-hedging.md#rounds), and the case is in `scenarios.toml`. A router that waited for its connections would delay the failover from one that is really cut off. |

No answer was mixed, incomplete or wrongly scored, no acknowledged command was lost, and no process exited by itself.

These defaults could still give an unintended result. [Lost upserts](lost-upserts.md), [takedowns](takedowns.md) and
[zones](default-zone.md) have since been fixed.

| Default | Consequence | Why it stays |
|---|---|---|
| A full version, or a rollback, replaces the upserts since its snapshot | Deleted items return. Blocked ones do not. | The cluster does not know when an export was taken. |
| The content gate ignores one emptied shard of up to 40% | With three or four shards, a lost input part passes. | Withdrawing a category looks the same. |
| `blocklist add` exits 0, with a warning, when a router has no lease | That router returns the item until it reaches etcd or a node. | Otherwise one dead router would fail every takedown. |
| `blocklist replace` accepts an empty or truncated file | Takedowns end. | It is the only repair of a lost list. |
| Servers without `--zone` share one zone | The loss of a real zone can take all replicas of a shard. | A process cannot know its zone. |

### Errors in the suite

| Symptom | Cause | Replacement |
|---|---|---|
| 291 violations of P7 under memory pressure | A node lowers its reported limit, and the check compared its lifetime peak with that. | The peak is compared with the highest limit that the node has reported, and the current bytes with the current limit. |
| Every `ivf` rollout at 1.4x memory was refused. | The limit left out the merged lists. | The limit counts them, as the node does. |
| At 1.4x memory, rollouts were refused after two upserts. | The deltas were a quarter of the version, so the refusal is specified. | Upserts need `memory_factor` 1.75. |
| An overload of 1.6 s answered no query, at a load average of 200. | The action took `bench`'s exit status for a wrong answer. | It reads the counts of wrong answers. Goodput under overload is not checked. |

### Changed tests

Every assertion that was removed or changed since e3a6a86 was compared with its replacement.

| Change | Verdict |
|---|---|
| etcd's size over cutovers | Stricter for leaked keys: 1 MiB over 400 cutovers. Weaker in that nothing bounded the file under load, so the test now also requires compaction during the cutovers. |
| The runner ignores the warnings `wrong_space` and `requests_rejected` | As strict. Release 0.1.0 had neither, and `check_availability` judges those requests. |
| A routable replica of a node that is down counts as serving | As strict. The status of 0.1.0 reported it so. |
| No upserts below `memory_factor` 1.75 | As strict. Those scenarios had no upserts in 0.1.0, and `rationed_upserts` has them. |
| Alerts that left `test_monitoring.py`; two simulation seeds | `test_failure_visibility.py` and `PlannerTest.StagingDoesNotMoveAnEvictedExtraReplica` hold them. |
| `OmitsHitsBelowTheMinimumScore` allows one missed hit; `ShedsOverloadAndRecovers` counts 4 s of goodput, not 4.25 | Looser, for changed designs: the new index is approximate at its threshold, and the overload test gained bounds on latency. Left. |

### Runs on separate machines

28 virtual machines ran two clusters at once, with three control hosts and one MinIO. Cluster A had six one-core servers at 2.2x
memory, with `ivf`, string ids and upserts. Cluster B had twelve nodes at 1.4x and two routers. Both had attributes. Partitions dropped real
packets, an overload offered 20,000 or 30,000 queries a second, and memory pressure left under 60 MB available on every node.
Each run ended with a power loss of a zone and of everything, and run 5 also had one of the control plane.

| Run | Code | Faults | Cluster | Epochs | Requests | Result |
|---|---|---|---|---|---|---|
| 5 | Before both fixes | 29 | A | 137 | 248,265 | Finding 16. Its 151 further failures under faults were, where sampled, the same lookups. |
| | | | B, `exact` | 15 | 173,240 | Finding 18. Rollouts were refused for most of the run, after the upserts. |
| 6 | 80156b0 and the fix of 17 | 13 | A | 57 | 114,119 | No violation, with the corrected check of the peak |
| | | | B, `ivf` | 1 | 83,264 | Finding 18. No rollout fitted the suite's limit. |
| 7 | 0230c8d | 10 | A | 45 | 87,155 | No violation. The lowest recall of any version, kind or set of changed rows was 0.977. |
| | | | B, `ivf` | 22 | 59,134 | No violation |

Run 5 did not reach memory pressure, and run 7 did not include finding 18's case. The suite's clustered data is easy for `ivf`, so these
recalls show that faults cost none, not that the calibration holds on other data. Shards of cells and two levels of merging ran only on one machine.
There, ten scenarios with servers, `ivf`, upserts and the new faults passed in the short form on 8197b6d, with seed 32.

## Fourth audit

A model that had written none of the product audited the changes from 0eafc83 to f1d767d. It wrote the changes to the checks below,
and nobody else has checked those.

| New behaviour | Checked by |
|---|---|
| Coarse and fine codes, held cells, earlier hedges | The existing checks of scores, recall and availability |
| Masks for a long blocklist, plans for unusual queries, extra replicas of hot shards | No scenario reaches them. The run on separate machines did. |
| The clients' rounds; takedowns with a router that has no lease | `check_availability` and `check_takedowns`, both changed |
| Lost upserts | `check_containment`: an `activate` and a `rollback --past-upserts` without `--discard-upserts` must fail |
| Separation by host, cells as the default, the new content checks | Only their own tests, without faults |

### Findings

| | Promise | Found by | What happened | Fix |
|---|---|---|---|---|
| 19 | P12, for a router without a lease | Reading, then a cluster whose reads of the list's blob were stalled | `blocklist add` exits 0 once all nodes have the list. A later removal of other ids made the nodes drop their lists until they had the new one, and the router, which had loaded neither, returned the item. | **None**; it is a [documented limit](../docs/concepts/guarantees.md#leases). Waiting for the router would let one silent router fail every takedown. A node could keep its old list for routers that are behind, which needs the router's sequence number in each sub-query. |
| 20 | P7, for a lowered limit | Memory pressure on separate machines | In two status samples, 0.3 s apart, a node held 1.2% more than the limit that it had just lowered itself, and 59% of `--index-memory-limit`. From reading: the lowered limit counts the loaded replicas and the free memory, but no running fetch and no merged lists. | **None**, and the check is unchanged. The excess ended with the next eviction, and [the manual](../docs/internals/architecture.md#a-replica) states it. |

### Changed tests

| Change | Verdict |
|---|---|
| The HTTP client, and `bench` through the client library, repeat a round after `UNAVAILABLE` | Looser: every router could fail for 2.5 s unnoticed, in any scenario. The request logs now have `round_count`, and a second round counts as a failure unless a router is lost just after another's partition. |
| `blocklist add` is busy instead of warning | Looser by accident: after one busy attempt, `BlocklistHistory` required nothing of the changes that followed. A repetition now settles it. The exemption of removals while etcd is cut off depended on the warning, and now depends on the fault. |
| `check_takedowns` was unchanged | Weaker than the new promise. It now binds routers without a lease, except in finding 19's case and under overlapping faults. |
| `test_blocklist.py` waits for a removal | Looser: it also waited out a leak of an id that was still blocked. That fails at once again. |
| A test of the planner's ranking skips unusual queries | It could have compared none, and now counts them. |
| A masked blocklist need not give the hits of an unmasked one | Left: the search differs by design, and the limit, the absence of blocked ids and the recall are still asserted. |
| The block kernel's test, the takedown warning's test, the retry cases, the files across an upgrade, `--discard-upserts` in older tests | As strict, with `code_kernels_test.cc`, `test_takedown_partitions.py` and `test_lost_upserts.py` |

### Runs

Run 8 used commit f1d767d, and the 28 virtual machines and cluster A of the third audit. Cluster B had twelve nodes at 1.75x memory,
two routers, `ivf` in 24 shards of cells, upserts, and 40% of its items blocked. Both also got negated and Gaussian queries. The 33 faults were
killed, paused and isolated nodes and zones, partitions of routers and the control plane, empty and corrupt disks, packet loss, a paused store,
overloads of 20,000 queries a second alone and with three other faults, six successions, memory pressure, and power losses of a
zone, the control plane and everything.

| Cluster | Epochs | Requests | Lowest recall | Result |
|---|---|---|---|---|
| A | 90 | 202,647 | 0.979 | No violation |
| B | 69 | 135,702 | 0.997 | Finding 20. Hot shards had up to 6 extra replicas. |

Queries in both spaces from clients that know every router failed only in the overloads and in the power loss of everything. After
that power loss, A's servers shed queries for about 1.3 s. `isolate router > kill router` ran three times and failed no query; in B, 29 queries needed
another round. The run had no `exact` version, no disruptive client (P11) and no cold replica (P6), so those ran only on one machine.

There, 18 scenarios passed the changed checks in the short form with seed 1. `catalog` failed once before it passed on a
later commit: two queries were shed at a load average of 200 to 400 on 32 cores.
Admission control, the hedge delay and the training of cells changed after run 8. With those changes, on 7fda9f2, `overload`,
`disruptive_clients` and `node_failures` passed on one machine.

## Fifth audit

A model that had written none of the product audited the changes since 461bbe2: the planner that replaces whole copies, forwarded
queries, the single `ivf` engine, the upsert log and the takedown fixes. It wrote the additions below, and nobody else has checked those.

| Addition to the suite | Reason |
|---|---|
| `replicas` in a scenario, and the scenarios `replaced_*` | Every scenario had three replicas, so none reached the order that replaces copies. The short one also requires a forwarded query. |
| The change `field_upserts`: prices, then tags, then vectors of the same items | Each must keep the others' values. A full version that lacks only the prices must be refused, and for that reason. |
| The bad versions are built only for a scenario that rolls them out | It saves 15 builds in each of the others, which pays for the new scenario. |

### Findings

| | Promise | Found by | What happened | Fix |
|---|---|---|---|---|
| 21 | P9, P12 | Three of four clusters in run 9: a lost server beside a held version, a lost zone during staging, and no fault at all | Two segments evicted each other from a node without end. The leader kept its lease, served a frozen status and wrote no table, so rollouts stopped and `blocklist add` exited with 75. In one case each new leader hung in turn. Queries were unaffected. | The loop adds each replica once. **A leader whose loop hangs for another reason still keeps its lease.** |
| 22 | P13 | The lost zone of finding 21 | The planner took one to three active shards from five of the eight live servers, which left three whole copies. | A group no longer evicts another group. |
| 23 | P13 | The trial under load, below | The capacity gate compared a third of a version with a whole one, read an equal version as 1.6 to 1.8 times as costly on all 12 servers, and rejected it. At 120,000 items a third costs 65 to 85% of the whole. | The comparison scales parts differently. In run 11, four servers read 0.78 to 1.14, against 1.09 to 1.87 in run 10. The trial was not repeated. |

The first guess for finding 21 was a server that failed to register, because the status listed it as down while it was ready. The status
was stale: its rates had not changed for a minute.

None of these is a violation:

- Upserts that `--discard-upserts` has given up stay in the log. They refused a later refresh, in which two items had by chance the tags that
  an upsert had once replaced. The operator now passes the flag for refreshes too.
- After a one-way partition of a zone, its processes took up to 10 s to hold a lease again. No query failed meanwhile.
- `bench` prints `failed 0` for the seconds of a total outage, presumably because those errors arrive after the line. Its summary counts them.

### Checks that fired without a broken promise

The checks are unchanged. Each assumes something that holds in the suite's own scenarios, and not in these runs.

| Check | Observation | Cause |
|---|---|---|
| `check_memory_limit` | Under disruptive clients, a server's resident set was up to 250 MiB above its index limit. The check allows 160 MiB. Index bytes never exceeded the limit. | A server also has a router's request buffers, for which the manual reserves 400 MiB. |
| `check_isolation` | A p99 of 0.9 to 1.2 s, in runs 9, 11 and 12 | The slow queries were those of a space that was staged, which wait for the activation. In run 9 the disrupted server's own client had a p99 of 94 ms, and in run 11 no server of that cluster was disrupted. In run 12 that client's slowest answers took 0.4 and 0.6 s, with two disrupted servers on one two-core host; the client of both spaces stayed below 35 ms. |
| `check_refusals` | At 2.2x memory with a zone lost, an upsert beside a held version was refused once, in run 11. | The check assumes two versions. The upsert's merged shard would have put a node 0.3% over its limit; only moving most replicas would have fitted it. It was accepted after the zone's return. |

On one machine, `overload` failed once at a load average of 300: its fault lasted 0.3 s, and `bench` printed no summary, presumably
because it had not started. It passed with the same seed at a load average of 110.

### Changed tests

Every assertion that was removed or changed since 461bbe2 was compared with its replacement. These became weaker, and were left:

| Change | What is no longer checked |
|---|---|
| `search_json_test.cc` compares with protobuf only where both parsers accept, and has no matrix of values and fields | That a valid request is accepted, and an invalid one refused, outside the listed cases |
| The warm gate ignores the search cost | That a falling cost keeps the gate closed. The test that disabled the gate, to show that the others can fail, went with its flag. |
| The pacer has no backoff | That raised latency slows a load |
| Data directories serve beside an empty store, instead of none | After every node has restarted, routers now wait for the store. |
| `code_kernels_test.cc` and the other tests of the removed engines | The error of the estimates. Only recall and equal hits on each instruction set remain. |
| The planner's and the searcher's ranking give 98% common hits | That they give equal hits |
| An hourly upsert merges up to 6 shards, instead of 3 | That the median upsert writes at most a tenth of a version |
| The operator passes `--discard-upserts` once any upsert has been active | That a full version or a refresh needs no flag when it loses nothing. `test_lost_upserts.py` has such cases. |
| A test of recall on unusual added rows passes `--accept-content-change` | That the content gate accepts them |

The other removals tested deleted designs, or processes of 0.1.0. `check_takedowns` and the tests of unblocking became stricter.

### Runs

17 virtual machines ran four clusters at once: twelve two-core hosts in three zones, three hosts with etcd and the controllers, MinIO and
the clients' host. All had attributes, and all but F had `ivf` with 120,000 items and k = 300.

| Cluster | Processes | Replicas | Memory | Order | Also |
|---|---|---|---|---|---|
| R | 12 servers | 12 | 1.4x | Replace | String ids; 2,000 further queries a second |
| B | 12 nodes, 2 routers | 3 | 1.4x | Beside | 600 further queries a second |
| U | 6 servers | 3 | 2.2x | Beside | String ids, every kind of upsert |
| F | 4 servers | 4 | 1.75x | Replace | `exact`, upserts of rows and of single fields |

A full run had 33 faults, one every 21 s: killed, paused, slow and cold nodes; a crash loop; empty, old and corrupt disks; full, partial and
one-way partitions of a node, a zone, a router and the control plane; packet loss; an isolated store; disruptive clients; and power losses
of a zone, of the control plane with the store, and of everything. A fault on a host hit all four clusters, each in a phase of its own.
Partitions were nftables rules on the receiving hosts, and a power loss discarded unsynced writes. Only `bench` checked the further queries.

| Run | Code | Cluster | Epochs | Requests | Lowest recall | Result |
|---|---|---|---|---|---|---|
| 9 | 762c8b9, with the old `ivf` | R | | | | Findings 21 and 22. The record was not checked. |
| | | B | 41 | 213,526 | 0.986 | No violation |
| | | U | 99 | 217,155 | | Finding 21; `check_memory_limit`, `check_isolation` |
| | | F | 7 | 179,004 | | Finding 21 |
| 10 | 387dd75 | R | 36 | 261,325 | 0.964 | `check_memory_limit` |
| | | B | 45 | 202,687 | 0.980 | No violation |
| | | U | 76 | 209,106 | 0.976 | `check_memory_limit` |
| | | F | 92 | 173,236 | | No violation |
| 11 | b695fd6, on versions built by ca850fc | R | 30 | 265,864 | 0.967 | No violation |
| | | B | 52 | 205,084 | 0.983 | No violation |
| | | U | 95 | 213,076 | 0.978 | `check_refusals` |
| | | F | 102 | 176,904 | | `check_isolation` |
| 12 | 7c458f2, with the gradual withdrawal; only 10 faults | R | 13 | 89,080 | 0.968 | `check_isolation` |
| | | B | 16 | 67,944 | 0.983 | No violation |
| | | U | 25 | 75,644 | 0.977 | No violation |
| | | F | 40 | 60,564 | | No violation |

No checked answer was mixed, incomplete, wrongly scored or blocked, no acknowledged command was lost, and no process exited by itself. The
client of both spaces failed only in the power loss of everything. Its slowest answer took 2.8 s. The further queries had as many
errors as 5 to 7 s of that outage explain, but their times were not recorded. Cluster R's servers forwarded at least 14,000 queries in each
run. The check for P9 missed the hang in run 9's cluster U, because a later fault killed the leader within the recovery timeout; the
recovery time of 114 s showed it.

One run between 9 and 10 had a build without the fix of finding 21, and hung again. Another ended after seven faults, for the new
index. Neither was checked. No run had clock steps, memory pressure, an overload or cell sharding.

### P13 under load

The runs above stay far below the capacity, so they show only that no rollout was refused. In one trial on ca850fc, cluster R's
searches were slowed 12 times, and `bench` offered 6,500 queries a second, with a recorded peak of 7,300.

| Step | Result |
|---|---|
| The rollout | Rejected by the capacity gate: finding 23 |
| With `--force` | No failed query while staging |
| A server with a whole copy of the new version lost power, and the version was activated | 3,323 of 400,000 queries were shed, nearly all in the 5 s after the activation. |
| The prediction, from a cost measured before the slowdown | 8,100 queries a second. This was an error of the trial. |
| The prediction for the next rollout, from the slowed cost, with that server down | 4,200, and the rollout was refused with the missing cores. |

So the refusal was right at that load. An accepted rollout close to its predicted capacity was not tried.

## Sixth audit

A model that had written none of the product audited the changes since 71c80d9: the faster `ivf` search and planning, the clients'
choice of routers, the leader's step timeout, and shards of cells with their refreshes. It wrote the fix of finding 24 and the
changes to the checks; the latter were checked apart from their author.

### The three checks of the fifth audit

All three asked for more than their promise, and the second also pointed to a fault.

| Check | Why it was wrong | Replacement | Verdict |
|---|---|---|---|
| `check_isolation` | It counted requests for a space that is only staged, which wait for the activation as documented. They also raised its baseline, in run 11 to a limit of 1.1 s. | It times only the requests whose space `check_availability` requires. | As strict |
| `check_memory_limit` | P7 limits index bytes. The allowance for the rest was that of a node, which has no request buffers. | A server that is being disrupted may also fill its 512 MiB of buffers. | Weaker by that much, for that server and that fault |
| `check_refusals` | P7 permits a refusal with the shortfall. Twice the memory guarantees two versions, not an upsert beside them with a zone lost. | At 2x, a refusal needs lost nodes and another staged version. | Weaker in that case only |

| | Promise | Found by | What happened | Fix |
|---|---|---|---|---|
| 24 | P11 | Arithmetic, not reproduced | The default index limit is 80% of the memory, and request buffers could take 25%. Below about 3 GiB, bulk or stalled clients could exhaust the memory of a server with a full index. The manual's 400 MiB omitted the buffers. | Buffers take at most 10%. A smaller index limit would have evicted replicas in an upgrade. No test has so small a process. |
| 25 | P9 | Run 13, in every cluster | Wall clocks stepped back by 300 s, and etcd restarted 10 s later. The processes of those hosts reconnected only 300 s after the step, so rollouts stopped. gRPC's timer threads wait through Abseil, whose futex deadlines are on the wall clock. | The executable replaces `syscall`, and moves such waits to the monotonic clock. |

The suite's clock library hid finding 25: it converted a deadline once, so a step never prolonged a wait, and it did not shift
`gettimeofday`. With both corrected, `reconnection_after_clock_steps` fails without the fix. Its first form only killed etcd and passed,
because a restarted etcd renews all leases, so the status briefly showed the disconnected nodes as live.

### Changed tests

| Change | Verdict |
|---|---|
| The test of a low live recall uses a second cluster | As strict: it has the same queries and bounds. |
| A staged version's cost ratio must exceed 3 at 1,000 times the rows, not 2 at 100 times | Weaker for small differences, which `CapacityGateTest` covers with given ratios |
| The upgrade test omits the manifests of retired versions | As strict for every file that a resident version needs |
| A refresh of shards of cells need not keep its rows in their shards | The design changed. Rows are still counted exactly, and the recall is unchanged. |
| Steering away from servers that forward; writing format 1 | Removed with their designs |
| The ThreadSanitizer test races on 32 variables, not one | As strict: a suppressed handler still gives no report. |
| An `exact` plan is no longer checked to be `exhaustive` | Removed with that field, which nothing read |
| A load waits for a node's new merged lists, instead of dropping the old ones | The design changed; the order of the steps is still checked. |
| `WithoutSpareMemoryOnlyOneGroupAtATimeLacksItsLists` became a test with one group | Weaker: its replacement does not check that a full node drops the lists of only one group at a time. |

### Runs

The record of this audit's first run was lost unchecked. A model that had written none of the product made the runs below, and wrote
the fix of finding 25 and its scenario, which nobody else has checked. It changed no check.

20 virtual machines ran five clusters at once: twelve two-core hosts in three zones, two one-core hosts for routers, three with etcd and
the controllers, MinIO, and two for clients. R, B and F were configured as in the fifth audit, and U had 9 servers. The new cluster C had
12 nodes at 2.2x, 2 routers, `ivf` in 24 shards of cells, k = 100, and upserts of rows and of single fields. R got 1,500 further queries a
second, and B and C 300 each. Unlike the suite, the driver accepted C's extra replicas as a steady state, and did not let failing queries
for a staged space prolong a fault's interval.

Run 14 had 35 faults in 14 minutes: six power losses, of a node, two zones, the control plane with the store, and twice of everything; six
one-way partitions; full and partial partitions and packet loss; killed, terminated, paused, slow, straggling and cold processes; crash
loops; empty, old and corrupt disks; clock steps; reclaimed memory; disruptive clients in R and C; and an overload of U and C. In each
cluster, each of the five rollout phases met at least four faults.

| Run | Code | Cluster | Epochs | Requests | Lowest recall | Result |
|---|---|---|---|---|---|---|
| 13 | Shortly before badee91; 15 faults | All | 236 | 744,269 | | Finding 25; in C also `check_isolation` and `check_availability` |
| 14 | aa14b7d | R | 53 | 299,870 | 0.969 | No violation |
| | | B | 48 | 180,851 | 0.980 | No violation |
| | | U | 139 | 247,016 | 0.977 | No violation |
| | | C | 112 | 180,145 | 0.988 | No violation |
| | | F | 131 | 230,671 | | No violation |
| 15 | aa14b7d; k = 100, 10 faults | R | 24 | 101,929 | 0.978 | No violation |
| | | B | 25 | 61,735 | 0.984 | No violation |
| | | U | 65 | 84,228 | 0.984 | No violation |

In runs 14 and 15, the client of both spaces failed only in the power losses of everything and in the overload, and no process exited by
itself. In run 14, R forwarded about 125,000 queries and F 8,700. `bench` counted no mixed or incomplete answer among the further queries; the
times of their errors were not checked. etcd restarted 80 s after the clocks stepped back, and every cluster recovered within 4 s.

At k = 300, calibration left the choice of lists to the nodes, so run 14 missed the routers' new planning. Run 15 was added for
that reason: at k = 100, every version had parameters for it.

**P11 failed once, and nothing was fixed.** In run 13, the disrupted router of C shed 18 ordinary queries and exceeded the latency limit.
Its one core, which it shared with B's router and the network's tunnel, was already 64% busy. That is the likely cause; no experiment
isolated it. The client of both spaces lost no query. The same fault passed in run 14, and on a two-core server in both runs.

The suite's data is easy, so the recall of split queries was also measured on one machine, without faults: 400,000 generated items on 8
nodes, and 200 queries for each case. The catalogs were `trained` with both shardings, and `easy` with `dot` and `l2`. The requests had
k = 1 to 1,000, filters that pass 50% and 2%, or 500 exclusions. Routers chose the lists only at k = 300 or 1,000, in the hashed catalogs.

| Catalog | Lowest mean recall at ca5399f | At aa14b7d |
|---|---|---|
| Unchanged | 0.963 | 0.961 |
| Each query's best 20 items blocked | 0.962 | 0.963 |
| 25% of the items blocked | 0.962 | 0.962 |
| After an upsert of 16,000 rows that deletes those best items | 0.961 | 0.962 |

Not covered on separate machines: a rollout close to its predicted capacity (P13), memory pressure that lowers a node's limit (P7), full or
slow disks, destroyed hosts, rolling restarts and upgrades, TLS, bad versions beside `ivf` (P10), and catalogs above 120,000 items.

## Seventh audit

A model that had written none of the changes since 8e92a03 restored weakened checks, compared the changed tests with their
earlier form, and ran the suite. Nobody else has checked its own changes.

### Restored checks

| Check | What passed | Now |
|---|---|---|
| Recall | A mean of 0.94, any first percentile, and any sample below 300 answers (50 for a kind of request) | [The gates themselves](../tests/faults/README.md#scenarios). The lowest mean in the runs below was 0.964. |
| `check_warm_first` | A cold replica on a node that held the old version of its shard, and a fault without status samples | It tells spaces apart. `cold_replicas` starts the rollout after the injection, and must see a cold replica. |
| Commands that must fail | Any error. After an upsert, the corrupt version was rejected for lost upserts, and no node read it. | Each has its expected error. |
| Any check | A record without statuses, a client without requests, or a fault without answers | `check_coverage` |
| Upserts at 1.4x memory | They were never drawn. | They are drawn, with the promised 2% of the items. |
| Upgrade | A stall of 9 s and a recall of 0.9; the documented order was not run. | 3 s and 0.95, in that order too |
| ThreadSanitizer | Any race with a frame in `peer_blob_reader.h` | No pattern names Lockstep's code. That one hid a false report: gRPC released the last reference to a channel. `server_test` had 4 reports in 5 runs, and has none in 25 now that `ReadBlob` releases it. |
| Parquet tests | CI without the conda Python | It fails. |

Still lenient: an overload needs only one answer, overlapping faults excuse every failed query, and P11 allows a p99 of 300 ms.

### Changed tests

| Change | Verdict |
|---|---|
| `test_resources_are_flat_over_cutovers`: memory without the allocator's caches | Stricter: 2 MB for every process, instead of 4 MiB for the controller |
| The same test: etcd's keys and values, instead of its pages in use | As strict for current data. History is bounded only by its age. |
| The same test: one call thread per core is not counted | Weaker; restored for nodes and routers. In the controller, leaked call threads can still pass as workers that it never started. |
| `test_live_recall.py` | Stricter: the bounds are the same, and a metric of 0 no longer passes. |
| Takedowns and recovery expect exit status 75, or first restart the processes; 0.1.0 gets no rollout | They follow stricter rules of the product. |
| Rebuilds of the stored fixtures are rolled out with `--force` | Their source is not active. The answers are checked as before, and a fallback to `exact` no longer passes. |

The other changes keep or raise their bounds.

### Runs

One phase per fault, on 16 shared cores at load averages of 36 to 254.

| Code | Scenarios | Runs (failed) |
|---|---|---|
| 36c41cd | Seed 1: the 14 `long_form_only` ones without `high_load`, and 8 others | 22 (1) |
| 2ce39f4 | Seed 1: `catalog_ivf` and 19 of the short form | 20 (0) |
| 183ae1b | Seed 2: the same 14. Seed 1: `high_load` and 5 of the short form | 20 (0) |

In the failed run, `catalog_ivf` shed queries for 2 s, which gave 118 violations of P8. In the same 2.5 s, the median latency of
an unrelated cluster on those cores rose from about 15 ms to over 140 ms, so the machine lacked the capacity that P8 presumes.

## Eighth audit

A model that had written none of the tests read every removed or changed line of a test between 461bbe2 and b88edce,
including 8e92a03. Nobody else has checked its own changes.

### Restored checks

| Check | What passed | Now |
|---|---|---|
| JSON requests | Any value outside the listed cases | The matrix of 30 values in 19 positions must be accepted or refused as by protobuf. String ids, quoted numbers and nulls in arrays are the stated differences. |
| `ivf` | 98% common hits of the planner and the searcher; unmerged lists on one instruction set; no test of `Rotation` | As in 461bbe2 |
| Hourly upserts | Any written share | A median of at most 0.16. It is 0.155, and was at most 0.1 before deltas were limited to 8%. |
| Merged lists | A full node that drops several groups at once | One at a time |
| A probed router | One call | Half of the calls, and no further probe |
| The controller's threads | Cores - 1 leaked ones | None is exempt: it starts with at most three workers. |
| Live recall | No drifted query | The mean must equal the true recall of one (0.4), and the warning must follow it. |
| `LockstepLatencyHigh` | It was never evaluated. | `promtool` checks its threshold and delay. |
| The peak-hour runner | Any exit status | That of its report |
| Overlapping faults | Every failed query, and shards without replicas | Only if the nodes or routers of two zones are hit: 3 of the 7 faults |
| Barriers of activations and removals | A late router in any fault that named it or etcd | Only in faults that can cost a lease |
| `--discard-upserts` in the workload | A false refusal after any upsert | It is omitted while a first version without attributes is active. |
| P11 | A p99 of 300 ms | The long form allows 30 ms, or 3 times the baseline. It measured 16 ms on nearly idle cores. |
| Goodput | One answer | The long scenario `goodput` offers twice the capacity: 90% of the search threads' time must end in answers, with a p99 of 100 ms, no timeout and recovery in 2 s. |

**`goodput` has not passed yet.** At load averages of 120 to 200 on 32 cores, four runs gave 86% to 93%, and a p99 of 187 to
565 ms, which is 1.4 to 2.1 times its limit after scaling by the search threads' wait for a core. No idle cores were available,
so the cause may be the machine or the product. It is not yet an expected failure for that reason.
A capacity from wall time was tried first, and varied between 700 and 3,000 queries a second. In one run of the older
overload, which offered many times the capacity of those busy cores, only a quarter of the shard searches ended in an answer.
No promise covers that rate.

### Changed tests that were left

| Change | Verdict |
|---|---|
| Tests of the removed engines, relays, tied requests, widest spread, deeper replanning, the pacer's backoff, the warm gate's search cost and flag, writing format 1, and processes of 0.1.0 | Removed with their code. `code_scanner_test.cc` bounds the new codes' errors on every instruction set. |
| Two followers share one blocklist | A process now has one follower. |
| Six merged shards for three, and two for one in a chain; `max_merged_shards=0` for a shortfall | The design changed, and the bounds on the deltas' memory are stricter. |
| A masked blocklist gives other hits | By design: equality was tried again, and fails only for the masked periods 3 and 5. |
| 5,000 shards for 4,096 in a refused table; the inputs of `ClusterSizeTest` | Other inputs for the same assertions |
| A repeated `activate` succeeds; credentials are renewed in the background; `gc` deletes six files; the page's p99; moved rows of cells | As strict for the new behaviour |
| `--accept-content-change` for unusual added rows | Weaker: the content gate now refuses them. Their recall is checked as before. |
| A disrupted server's 512 MiB; the refusal of a third version | As in the sixth audit |
| b88edce suppresses `ErrorMethodHandler` in ThreadSanitizer | It hides no race in Lockstep. The class calls none of its code, and the executable has no instance of it, so only a direct access by the uninstrumented library has that frame. |

Still lenient, to save CI time: 10 simulation seeds, one fuzzer seed, ThreadSanitizer without the builder, index and store, and
a p99 of 300 ms for P11 in the short form. The other alerts' `for` delays are unchecked. The power loss is still only a kill, and three
clang-tidy checks and Abseil's deadlock detection are off.

## Ninth audit

The long form ran with about ten clusters on 19 busy cores. A tester who did not write the changes below found 1 and 4 as strict or
stricter. Change 2 is weaker at dimension 64 with attributes, and 3 on cells, where it lets surplus replicas stay on any shard.

| Code | Seed | Scenarios | Result |
|---|---|---|---|
| 544bd85 | 41 | `replaced_upserts` | Passed |
| 544bd85 | 41 | `etcd_member_data_loss`, `overlapping_faults`, `field_upserts`, `overlapping_faults_with_s3` | Failures 1, 1, 2 and 5 |
| 5f062e4 | 41 | `etcd_member_data_loss`, `field_upserts` | Passed |
| 83992e2 | 77 | All 40 except `goodput` and `high_load`, in every phase | 38 passed. `cell_shards` and `store_outages` had failures 3 and 4, and passed after those changes. |
| 536c9fe | 78 | `cell_shards`, `etcd_member_data_loss`, `large_segments`, `replaced_upserts`; 17 of the 24 episodes of `overlapping_faults`, and 20 of the 35 of `upserts_long` | Passed |
| 536c9fe | 77 | 17 of the 18 episodes of `overlapping_faults_with_s3`, and 25 of the 42 of `rationed_memory_long` | Passed |
| 536c9fe | 41 | `field_upserts` | Passed |

The partial runs reached a time limit. On 83992e2, `rationed_memory_long` and `overlapping_faults_with_s3` had 192,000 items instead of 12,000, to avoid failure 5.
`goodput` and `high_load` need idle cores, and did not run.

| | Failure | Verdict | Change |
|---|---|---|---|
| 1 | `activate` was refused for vectors that upserts of its space had replaced, before another space was active. | As documented: a version of another space cannot have the old vector. | `--discard-upserts` is passed on a return to such a space, but not if its upserts were withdrawn. |
| 2 | The content gate refused a new space for `reassigned_tags`. | As documented: the most frequent tag is random in each space, and at dimension 64 the sample of some seeds does not show that the tags follow the vectors. | At that dimension, a rollout that fails only this check is repeated with `--accept-content-change`. |
| 3 | After the loss of a node, shards of cells kept 56 replicas instead of 36, so the steady state never came. | Extra replicas of hot shards stay while their removal would unbalance the load. | With cells, they count as steady if all serve the active version, and account for every index byte. |
| 4 | `rollback --from` was refused after an earlier rollback had restored discarded upserts. | As documented: it would undo them. | The workload expects that refusal, and then passes the flags. |
| 5 | A full rollout at 1.4x memory was refused after two upserts of 2%. | [An open bug](bug-deltas-of-small-shards.md) | None |
