# Recorded histories

## Problem

The product's tests share its authors' assumptions, and each injects one fault at a chosen moment. [tests/history](../tests/history/README.md)
was written by models that changed no product code. It runs writers, readers and an operator at once, injects faults at random times, and
judges only what the clients sent and received.

## Promises and checks

| Promise | Check |
|---|---|
| P1, P3 | Each answer equals a brute-force search of the version and the log position that it names. Each version scales its vectors, so a mixed answer has wrong scores. A partial answer omits only items of the shards that it lists |
| P2 | Spaces differ by a rotation. Writes with wrong probes are refused. A fifth of the written vectors reach one space only: the other spaces omit the item, `GetItems`, `ListMissingVectors` and `status` say so, and a stale backfill changes nothing |
| P4 | `exact` omits no hit. `ivf` has true scores, and a mean recall of 0.95 for each of 11 kinds of query |
| P5 | Answers and `status` name the last activated version. Epochs never decrease, and `min_epoch` holds |
| P6 | Only the checksum: the answers stay right after a node's files are corrupted |
| P7 | The nodes' reported peaks stay within their limits. A refused write is never applied |
| P8 | During one fault, a client with failover and every unaffected router answer completely. Writes take under 20 s while etcd's quorum, a controller and the store remain |
| P9 | Acknowledged writes, takedowns, removals, rollouts and drains survive faults and restores. A repeated write changes nothing |
| P10 | A refresh with one flipped bit never becomes active, nor does a version with a vector that has been missing for a minute |
| P11 | Only that no process exits |
| P12 | No search after a takedown returns the item, and answers still have k hits |
| P14 | `staleness_ms` is true, and at most 1,000 for 99% of the answers. 99% have the writes of a second ago, also beside a fault. `min_log_position`, `max_staleness_ms` and `wait_until_visible` hold |
| Clocks | Wall clocks step by 1 s to 2 days, and only the check of the missing vector's minute is suspended |

`test_history.py` plants 23 violations in a record, and requires that each is detected.

## Results

The machine was shared, with load averages of 25 to 250 on 32 cores. Histories have string ids, assigned shards and two aliases unless a row
says otherwise. Each restore counts as a fault.

| Commit | History | Answers | Faults | Violations |
|---|---|---|---|---|
| f977f71b | `ivf`, faults of whole zones, limited memory (two runs) | 7,264 | 26 | None |
| f977f71b | `exact`, a late backfill | 3,563 | 0 | None |
| f977f71b | `exact`, 22 clock steps | 4,829 | 17 | None |
| f977f71b | `ivf`, one alias, 1.5x memory | 3,920 | 0 | Finding 1 |
| a6a71daf | `exact`, restores | 5,688 | 14 | Finding 2 |
| eb3adaf3 | `exact`, signed ids, default shards, overlapping faults, 27 clock steps | 4,821 | 48 | None |
| eb3adaf3 | `ivf`, 2M items, one alias, 1.6x memory, 300 further QPS | 2,792 | 32 | Finding 4 |
| 37448f4d | `ivf`, one alias, 1.6x memory | 3,463 | 0 | Finding 3 |
| a5d3f241 | `exact` and `ivf`, restores (two runs) | 9,138 | 18 | None |
| 4cdbd3da | `exact`, and `ivf` on a mock of S3, with corrupt disks and versions (two runs) | 11,791 | 51 | None |
| 2a3c55fb | `ivf`, 1M items, 1.7x memory, 28 clock steps, 300 further QPS | 1,689 | 12 | None |
| 2a3c55fb | `exact`, restores | 5,372 | 6 | Finding 5 |

1. **Writes stopped until an operator intervened.** A node's memory was full, so the backfill was refused. The refresh that would have freed
   the memory waited for those vectors, although the active version lacked them too. Fixed: a refresh waits only for its own shards.
2. **Three acknowledged removals from the blocklist were lost** when `restore` merged a fork, and the log had a checkpoint after the fork's
   base. The items stayed blocked. Fixed, except after `gc` has deleted those entries.
3. **A rollout at the memory limit loaded and unloaded one replica 11 times,** and took 85 s to stage. A node counted a finished replay twice.
   Fixed.
4. **Three recorded queries were shed as overload** during the loss of a zone, at a load average of about 130.
5. **One `restore` took 120 s,** and the harness allows 90 s. It merged 544 entries at a load average of about 240, when a `restore` of no
   entries took 30 to 44 s. It completed, and lost nothing. No profile shows whether the machine alone was the cause.

Two reports were faults of the harness. A connection to a host that had dropped all packets for 40 s outlived the fault, and `allow_partial`
rightly answers from a version that is still staging.

The first design repeated a refused write until it was acknowledged. That deadlocks at the memory limit, because an export waits for the
writes in flight. A producer now skips the write's sequence with `if_last_sequence`, which also proves whether an earlier attempt was applied.

## Not covered

Latency, P13, the warm and content gates, HTTP, a real S3, power loss, steps of etcd's clock, and catalogs of over 2M items. P7 rests on the
nodes' own accounting.

## The last two histories

Two histories with ten restores ran at once on `cb863edd`, while the hypervisor took half of the machine and the load average was above 120. Neither lost a write or a takedown,
but neither was clean.

- After a restore of the store and etcd, the leader acknowledged 7 writes at reused log positions, although running nodes held later entries. `restore` merged them. A new leader
  waits 1 s for the processes' answers and then treats them as unreachable, which is the likely cause; it was not confirmed. The check also flagged two earlier answers, whose
  differing keys belong to those later writes at the same positions.
- After a restore of etcd, `status` showed a deleted alias as active for about 7 s. No recorded query was answered from it.
