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

## Merging a fork

For each item that the fork changed, `restore` appends the fork's changes followed by the log's own since the fork, compacted. So a
later change of the same field wins, and a fork's `put` does not erase a later `update`.

The first design treated every entry of the log as later than the fork. That loses a change when two nodes return one after the other
with different lengths of one fork: the first merge repeats price 1, which then supersedes the second node's price 2. A merge now has
its own term, which a later merge of the same fork skips (`LaterPartOfAForkReplacesItsMergedStart`).

## Surprises

- Protobuf generates `clear_attributes()` both as the getter of the field with that name and as the mutator of `attributes`. They differ
  only in constness. The field's name is public, so C++ code reads it through a const reference.
- A part named only by its digest can be written again while `gc` deletes the old copy, as when the blocklist returns to an earlier
  content. Part keys therefore start with a position.
