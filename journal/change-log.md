# The change log

## Problem

Writes were rollouts of upsert versions, and the controller guessed afterwards whether a new export had them. It could not know: an
export that caught price 11 between a base at 10 and an upsert at 12 looks like a newer export. Commands had three authorities (etcd,
the store and the processes' disks), which a recovery ranked by seven criteria. Those two mechanisms account for about 75 of the bug
files in this directory, and for every known loss of release 0.3.0.

## Design

One leader appends entries to the store with put-if-absent. Writes, takedowns and the routing table of each command are entries. An
export records the position before it began, and every version replays what follows.

| Question | Choice | Alternatives, and why not |
|---|---|---|
| How to tell two logs apart after a restore | Each leader draws a random *term*, and (position, term) names an entry. A history is the list of term starts. | One incarnation per `restore` misses the fork that a leader starts unknowingly, when every holder of the lost entries is paused. Comparing entry digests needs the entry, which `gc` or a checkpoint may have removed; the list of terms answers "is this point in my log" for any age. |
| Fencing against a key that `gc` has freed | After each put, read the first 32 bytes of the preceding entry. `gc` deletes in ascending order, so that entry is gone whenever the key was freed. The same read detects a restored store. | Reading it before or beside the put leaves a window: the writer can be paused between the two. A minimum age for `gc` would rest on clocks. The cost is a second round trip per entry. |
| The form of a checkpoint | A compacted log: the same `Change` messages with their positions, minus the parts that later ones replace. | A row per item with a position per field needs a second way to apply changes in the node, which must agree with the first. The compacted log has one consumer, and a randomized test compares it with the full log from every position and start state. |
| Rewriting checkpoints | Runs sorted by id, merged by size, in parts of 4 MiB. | One snapshot would rewrite all items every 500 entries. |
| Distribution | Followers long-poll a parent in a tree of fan-out 8, and fall back to the leader, another node and the store. The end of the log is confirmed down the same calls, with its age. | Pushing needs the sender to track each receiver's position. Routers follow the same way, which costs them the items' bytes but gives the blocklist and staleness without a second protocol. |
| What a process keeps on disk | A copy of the store's layout: one checkpoint and the entries after it. | A bounded tail of entries cannot restore a day-old backup, and a restart would need the store. |
| `if_unchanged_since` | The leader replays the log from that position when the first conditional write arrives, and keeps the map for 10 minutes. | A permanent map would have to be loaded before a new leader takes any write. |
| Assigned shards | The builder records, per hash shard, the ids that other shards hold. Each id then has one owner. | Masking an id in every shard and inserting it in its hash shard works for `put`, but `update` with `create_if_absent` needs to know whether another shard has the item. |

## One round trip per entry

The check after each put made a write wait for up to four round trips: 784 ms at p99 with a store latency of 100 to 200 ms.

| Option | Result |
|---|---|
| Overlap the check with the next entry's put | Three round trips. Computed p99: about 520 ms, before any other delay |
| Several puts in flight | A crash leaves entries beyond a gap, which look like a damaged store |
| Check beside the put, and rely on the lease | A pause between the two loses an acknowledged write if the clock is wrong |
| `gc` keeps each term's first entry | A follower that ends there would find its entry and not the next, and take that for the log's end |
| `gc` overwrites that entry with a fence (chosen) | Two round trips, and 32 bytes per term in the store |

A leader has one put in flight, so a deposed one can only write at its successor's first position. If that key is never
free, the conditional put is the whole fencing. A term's first entry has no such key, and keeps the check after the put.

The reads now only detect a restored store. One read is not enough: a restore between the read of entry n - 1 and the put of
n leaves n in the store, so every later read of the last entry succeeds. Each commit therefore reads the last two. A restore
can also lose a fence, so a writer whose lease has ended still checks after its put.

`LogFencingTest` runs three writers that ignore leases, with pauses, beside `gc`. With deletions in place of fences it loses
entries.

One run of `time_writes.py --items 500000 --qps 200`, at a load average of 120 to 150 on 32 cores, acknowledged 1.2M changes with a
p99 of 611 ms, in 4.8 entries a second. A server with 24 shards used 171 ms of CPU time a second for 18,300 changes, 75 for 90
changes in as many entries, and 26 without writes. A profile on a directory store, at 30 entries a second, gave 37% of a server's time to
saving each entry in a file, so concurrent writes now share at most 17 entries a second. Sorting by id took half of a checkpoint's
time, and now uses copied keys. These two changes, and the next, were not measured by themselves.

A producer has one write in flight, so its next one just missed the following entry, and each write took two commits. The
leader now waits up to 20 ms for the producers that it has acknowledged.

A repeated write was answered with the log's end. Routers repeat writes without their clients' knowledge, so `bench` could
place one too late. That is the probable cause of 2 answers that it reported as mixed on a machine with a load average above
200, where acknowledgements took up to 25 s; their messages were not kept. The fault suite once reported a stream write at
a position before its acknowledged one, during a crash loop of the controllers, which fits too. A repetition now gets its first position.

## Merging a fork

For each item that the fork changed, `restore` appends the fork's changes followed by the log's own since the fork, compacted. So a
later change of the same field wins, and a fork's `put` does not erase a later `update`.

The first design treated every entry of the log as later than the fork. That loses a change when two nodes return one after the other
with different lengths of one fork: the first merge repeats price 1, which then supersedes the second node's price 2. A merge now has
its own term, which a later merge of the same fork skips (`LaterPartOfAForkReplacesItsMergedStart`).

The blocklist was first merged from each side's additions since the fork. A checkpoint holds the whole list without positions, so after one
every id looked newly added, and the other side's removals were lost; a recorded history found that. The merge now reads the list at the
fork's base, and the later entries, from before the checkpoint. Positions per id in the checkpoint would also survive `gc`, but change the stored format.

A fork that was longer than the log left the positions up to its end ambiguous, including the log's new end. Every export was then refused
until the log had passed the fork, which never happens without writes. An export names only a number, so the log has to continue above the fork.

| Option | Result |
|---|---|
| Replay an ambiguous position from the fork's base | Safe, but a new export would no longer replace what earlier changes set |
| Append empty entries | A day's fork has 860,000 entries, each a write to the store and to every disk, while changes are refused |
| Write a checkpoint at the fork's end | Needs a checkpoint of the whole log inside `restore`, and the deletion of all earlier entries as the fence |
| The merge entry records a gap (chosen) | Constant time. Whoever needs the next entry's position asks `GetNextPosition` |

The gap also keeps a position that a client got from the lost log valid as `min_log_position`.

## Measurements

Commit `7aaf6f7`, alternating with `da1723b` (release 0.3.0), on an otherwise idle virtual machine of 32 EPYC cores with AVX2.
[The benchmarks](../docs/benchmarks.md#writes) have the method, and later figures. The catalog has 1.5M items; 45M were not run.

The first four rows use `lockstep up --servers=6 --node-flag=--threads=4` on a directory store, and `lockstep bench --qps=2000
--zipf-exponent=0 --duration=15s` after a warm-up of 2 s. Each of those runs answered 29,589 queries and failed none. The other rows
are the output of `time_writes.py` with its defaults.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `da1723b`: the servers' CPU µs per query | 963.9 | 928.4 | 1,012.5 |
| `da1723b`: p99, ms | 4.06 | 4.22 | 4.48 |
| `7aaf6f7` without writes: the servers' CPU µs per query | 963.9 | 1,000.0 | 1,079.5 |
| `7aaf6f7` without writes: p99, ms | 3.94 | 4.35 | 4.62 |
| CPU µs per query before the stream | 1,005 | 1,037 | 1,035 |
| CPU µs per query after it | 5,212 | 4,911 | 5,945 |
| Changes acknowledged; failed | 1.2M; 0 | 1.2M; 0 | 1.2M; 0 |
| Acknowledgement p99, ms | 784.1 | 761.0 | 815.9 |
| Worst window's staleness p99, ms | 65.8 | 53.4 | 67.1 |
| Worst window's query p99, ms | 20.1 | 15.4 | 22.3 |
| Failed, mixed, incomplete or wrong answers | 0 | 0 | 0 |
| Recall: mean; first percentile; written items | 0.976; 0.920; 1 | 0.977; 0.917; 1 | 0.977; 0.920; 1 |
| Longest acknowledgement around the leader's death, ms; failed changes | 6,212; 0 | 5,512; 0 | Timeout |
| Restart of a server, s | 2.62 | 2.87 | Timeout |
| Seconds that the virtual CPUs waited for the host, in the whole run of `7aaf6f7` | 43 | 16 | 102 |

Run 3 had a timeout of 132 s, slightly less than the other runs took, and reached it at the end of the stream with the leader's death.
One second near the end of that stream had a query p99 of 35.5 ms.

The two misses agree with two known bottlenecks. Neither was isolated by a profile.

- **Each entry takes two store round trips:** the put, then the check of the preceding entry. A write that arrives just after an entry
  was started waits for that entry and then for its own. Those four round trips take 400 to 800 ms, and the p99 is 784.
- **`ivf` scores every written vector exactly.** A tenth of the changes carry a vector, about 120,000 in all, and a query then costs
  3.9 to 4.9 ms more. That is 32 to 41 ns per written vector, if the whole increase is theirs.

## Surprises

- Followers got an entry just before the writer's state had it. If the commit thread was descheduled there, a node's report looked
  like proof of a lost entry, and the leader began a new term. A test saw it as 2 s of CPU time for reading a large blocklist again.
- Protobuf generates `clear_attributes()` both as the getter of the field with that name and as the mutator of `attributes`. They differ
  only in constness. The field's name is public, so C++ code reads it through a const reference.
- A part named only by its digest can be written again while `gc` deletes the old copy, as when the blocklist returns to an earlier
  content. Part keys therefore start with a position.
