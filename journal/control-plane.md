# Control-plane state and recovery

## Problem

Epochs must never decrease or repeat, acknowledged commands must survive, and the blocklist cannot be
recomputed. etcd may be restored from an old backup, or lost.

## One message

The whole state is one numbered table at one key, written by a transaction that is conditional on the
leader key and on the table's revision. Separate keys per node were rejected without being built:
a transaction has at most 128 operations, and recovery would have to merge keys from many processes.
With one message, recovery is "adopt the newest copy", and a command, its request id and its
consequences are one write.

The price is fan-out. With 1,000 nodes and 480 shards the table has 400 kB, and an activation reaches the
last of 16 routers after a median of 87 ms and at worst 116 ms; with 12 nodes, 14 ms and 19 ms. Staged
replicas become routable once per wave, so a rollout takes 7 to 18 writes at any size. Most of the table
is repeated hexadecimal digests. See [below](#the-fan-out-of-an-activation).

An activation raises the table number to the epoch times 10^9. Otherwise a leader on a restored etcd
could write past the number of a process that holds a later epoch, and never notice it.

## The fan-out of an activation

With 1,000 stubs on 8 cores, the first router had a rollback after 32 ms and the last after 169 ms: four fifths
of the time is etcd's fan-out, in which routers have no precedence.

| Option | Outcome |
|---|---|
| Push the table to the routers after the commit | Not built. The commit's own response waits in the fan-out, for 39 to 257 ms. |
| Compress the table | Not built: it changes a frozen format. It is the only option that removes the work. |
| Reserve one etcd member for routers and controllers | 600 nodes: 103 to 66 ms. 1,000 nodes: in 4 of 4 runs node leases expired, each expiry caused another table, and the cluster did not recover. Without it, 1 of 5 runs ended so. |
| The same, and pace the leader's writes | 1,000 nodes: 70 to 73 ms in 2 of 5 runs; the others collapsed. |
| Pacing alone, the default | 143 to 167 ms in 3 of 3 runs; before it, 146 to 181 ms in 3 of 4. A rollout with instant loads is no slower on 8 cores. |

Two guesses about the collapse were wrong: 6 s between commands (0 of 3 runs completed) and 40 stub processes
in place of 4 (0 of 1) did not prevent it. The stubs run at the lowest priority on saturated cores, which real nodes
do not, but why the reservation makes it likelier is unknown. So it is a flag, `--reserve-etcd-member`, and off.
The [audit](fault-audit.md#lease-collapse-at-1000-nodes) provoked the collapse with and without the flag.

## A compressed copy

The fan-out above also kept a starved etcd saturated: every member listed the 400 kB table again 100 ms after a failed
watch, and every lease that expired or returned caused another table.

| Option | Outcome |
|---|---|
| Compress the value of the table key | Rejected: an old router would register with a stale table. Used only for a table too large for etcd, which needs a version that old processes cannot read anyway. That lifts the limit to 4,096 shards. |
| Deltas against the previous table | Not built. A member that misses one needs the whole table, and in a mass expiry all miss one. |
| A compressed copy under a second key, with jittered backoff | Chosen. On one 8-core machine that alone recovered in one run of three: the stubs' own decoding of a table every 0.8 s saturated it. |
| Also at most one table per 5 s that changes only `suspect` | With the stubs on two other machines: all leases back within 4 s, against under 800 after 42 s for release 0.1.0. Activation: 80 and 97 ms (worst 132). The gain of this step was not separated from that of the machines. |
| Also routers first: they watch the table key, and the copy follows with the next write | 60 to 77 ms (worst 101). |

An old leader does not write the copy. A member can tell without a timeout, because a new leader writes the copy in the
transaction that claims the leader key: a copy older than that key is not to be trusted.

## Growth over cutovers

After 200 cutovers etcd's database had grown from 1.3 to 7.5 MB, and the controller's resident set from 48 to
59 MB. A run of 600 showed that neither is a leak.

| Cutovers | 8 | 80 | 200 | 400 | 600 |
|---|---|---|---|---|---|
| etcd database, compacted every 5 s (MB) | 1.4 | 5.7 | 10.2 | 10.9 | 12.1 |
| The same, also compacted every 32 tables | 1.6 | 2.1 | 2.3 | 2.3 | |
| Controller (MB) | 44.2 | 55.2 | 58.5 | 55.9 | 57.1 |
| The same with `MALLOC_CONF=tcache:false,dirty_decay_ms:0` | 38.0 | 38.2 | 38.4 | | |

The database held 10 s of writes, so its size followed the highest rate of cutovers. Compaction by table count
removes that dependence. The controller's growth is jemalloc's caches in its 72 threads. `dirty_decay_ms:0`
alone left 10 of the 12 MB, and `tcache:false` alone 3. The setting is per executable, and routers and nodes
share this one, so the caches stay. The controller no longer compacts, because that also discarded the history of
other applications in a shared etcd; `lockstep etcd` has etcd compact itself every 5 s. The test compares cutovers 200 and 400.

That comparison failed once, by 5.2 MB against 4.2. A heap profile (`MALLOC_CONF=prof:true,lg_prof_sample:10`) showed the same
live heap between validations at about cutovers 20 and 100, 189 and 186 kB of sampled allocations, and about 6 MB more during one,
mostly the matrices of the content gate. Each admin call has its own thread and so its own choice of arena, and jemalloc purges
freed pages over a second, so the resident set depended on when it was read. The controller now purges after each validation:

| Anonymous resident memory just after each command (MB) | Before | With the purge |
|---|---|---|
| 50 cutovers | 13.2 to 20.8 | 14.3 to 15.5 |
| Dry runs in a loop | 15.5 to 27.7 | 12.5 to 14.9, and once 19.3 in 85 |

## What the store adds

Nodes and routers cover every loss of etcd. The store covers the loss of all disks: it has each
activation's table, and numbered blocklist records. A single pointer object was rejected, because a
deposed leader could overwrite it; creating record n+1 only if it is absent is a compare-and-swap.
The table copy is written after the activation, so that a store outage cannot block a rollback.

Records are kept per cluster id. Inheriting them would give a new test cluster another cluster's epoch;
ignoring them would serve blocked items after a total loss. The first version only warned. A new
cluster now refuses its first rollout until the operator chooses.

`up` first chose "ignore" on the operator's behalf, so that a new directory on an old store served items that
had been taken down. A refusal would be safe but would stop every second `up` of a development store. It now
copies the union of the other clusters' lists, without their epochs, as its own record 1. The union can block
an id that a later cluster had unblocked; that error is visible in `blocklist list` and harms nobody.

## A leader that hangs

A loop in the planner once stopped all decisions while the election's own thread renewed the lease, so no standby took
over. The election now renews only if a step has begun in the last 30 s; planning for 1,000 nodes takes under 1 s.
Exiting instead would restart the process, but would also end a controller that was only suspended. A standby that meets
the same input can hang too, so this covers a blocked call or a deadlock, and not a deterministic loop.

## Wrong guesses

The fault suite and code review found these.

| Guess | What happened | Now |
|---|---|---|
| Routers with a lease can tell that the previous version is idle | A router cut off from etcd kept using it, and it was retired | Nodes must report it idle too |
| "All routers with a lease have confirmed" implies that the epoch is out | With every lease revoked, `activate` succeeded and no process had the table | One router or node must report it |
| Reports in etcd are current | A backup restores old reports with their leases; every replica was unroutable for 100 ms | Node reports from before the adopted table are ignored |
| An empty etcd is a new cluster | `status` showed epoch 0, and `blocklist list` nothing, until a node registered | The leader waits for a node |
| Leadership need only be checked at the start of a blocklist edit | A stalled leader could edit its successor's record | It is checked again after the read |
| The grace period runs from each node's disappearance | After a long outage, a unit test saw 17 needless loads onto the first nodes to return | It restarts while nodes return from a wide outage |

Validation was planned as a durable phase. It runs inside the `StartRollout` call instead: nothing
needs resuming, because the client repeats the call with the same request id.
