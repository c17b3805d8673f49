# Upserts

## Problem

When 2% of 45M listings change in an hour, they fall in all 48 shards. A refresh then needs every row as
input and rewrites 23.5 GiB for a change of 0.47 GiB. The targets: input to active in 60 s, a median of at
most 10% of a version's bytes, at most 1.25 times the cost per query after 24 upserts, and about a second
for a few rows.

## How many deltas a shard has

The starting design had one delta per shard, rewritten by every upsert. That cannot meet the byte target:
if a shard is merged every T upserts, an upsert writes 1/T for merges plus 2% x (T + 1)/2 for the deltas,
which is at least 20%. An upsert of a few rows would also rewrite up to 15% of the catalog.

The table is a simulation of the policy for 48 shards and upserts of 2%. "Peak" is the memory of the
active version plus what the next upsert adds, averaged over the shards.

| Most deltas per shard | Merge above | Median bytes, first 24 | Median, first 240 | Largest | Extra rows after 24 | Peak |
|---|---|---|---|---|---|---|
| 1 | 15% | 21.5% | 20.6% | 23.2% | 14% | |
| 1 | 8% | 18.3% | 18.2% | 21.5% | 8% | |
| 2 | 15% | 11.5% | 11.9% | 22.2% | 15% | |
| 4 | 10% | 11.9% | 11.4% | 15.6% | 10% | |
| 4 | 20% | 6.4% | 8.3% | 25.2% | 26% | |
| 4 | 15% | 8.9% | 9.8% | 21.2% | 15% | 1.39 |
| 6 | 15% | 8.2% | 9.4% | 14.4% | 14% | 1.32 |
| **4, 5 or 6 by shard** | **15%** | **8.7%** | **9.7%** | **11.6%** | **14%** | **1.30** |

Only a threshold near 15% meets both the byte target and the cost target. I first used one limit of 4. All
shards fill up together, so they merged their deltas in the same upsert, and a run at a memory limit of
1.4 was refused there. That run also showed that the dry run counted the replaced deltas in the final
state, and so refused exactly the upserts that free memory.

The threshold applies to the sum over all shards, not to each one. With a threshold per shard, hashed
shards reach it together, and an upsert has to merge all 48 or let some run far over.

## From 15% to 8%

Two replicas with deltas and two of a new version need (2 x (1 + d) + 2) / 3 of the steady memory, so at 1.4 a nightly
rollout is impossible above d = 10%. The mean is now 8%, and merging starts at half of that, because the first merged
shards have few changes. On 1.5M `trained` items, deltas peaked at 7.7% of the index bytes over 24 upserts of 2%. The
price is 6 merged shards per upsert in place of 3, which a slow network to the store pays for. The number of merges was
at least 1, so deleting one item could rewrite a shard; it is now in proportion to the change, and 0 below 10 rows.

At 45M items of dimension 16 (`exact`, one server, store in memory, one run): upserts of 2% took 1.7 and 2.2 s from input
to active, and 4.3 and 4.4 s with merges; deleting one item took 0.4 s and wrote a delta of 929 bytes; a dry run against
3.5M logged vectors took 3.7 to 5.0 s. After 24 upserts a query on 1.5M `trained` items cost 1.08, 1.19, 1.69 and 1.43
times as much in runs of 3 s, and 1.31, 1.24, 1.24, 1.17 and 0.99 times in runs of 6 s, on the index of format 2.

## No tombstone lists

A row is dead if a later delta has or deletes its id, and a node derives the dead rows when it joins a
shard. Stored tombstones would have to be rewritten for every older segment in every upsert. The manifest
states the live row count, and a node that computes another one rejects the version.

## Deltas have no assignments

As ordinary segments, deltas would need a co-location rule in the planner's bin packing, and four times the
assignments in the table. Instead an assignment of a base segment includes its deltas in all versions of
the table, and the planner sees only a larger size. The cost: deltas cannot drain like replicas, so the
controller keeps the version before an upsert until the routers' queries on it have finished, and a node
reports per manifest which shards still lack deltas.

## Two more slots in the table

With only `next` and `previous`, an upsert would be busy while the nightly version is held, would evict a
previous space that clients still use, and would replace the rollback target within a minute. Upserts
therefore have `next_upsert`, `previous_upsert` and their own rollback target, and share the state machine.
Their merged shards are placed as repairs while a full version stages, because a wave can take minutes.

## The space check

The check of a refresh demands that common ids barely move. The rows of an upsert are exactly those that
moved, so it would refuse ordinary input. Another model differs in that the items keep their similarities
to one another while their coordinates become unrelated; the upsert check tests both. It cannot tell a
model with unrelated similarities from edited items. Above a quarter of the catalog the content gate
refuses those.

## Changes without a vector

The first version read and verified each changed shard's whole segment to copy a few vectors: 1.26 s for
100 prices in two shards of 750,000 rows on a loaded machine, and the whole version for 45M items. Ranged
reads could not be verified, because a segment had one checksum for all vectors. With a checksum per
16 KiB (0.05% more bytes) the same build takes 0.15 s. It still reads the ids, tags and attributes of the
shard, because tags are stored by tag and not by row. Attribute overlays in the node would avoid that, but
would add a lookup to every filter.

## The run at 45M items

The run stopped after 15 of 24 upserts, and the merging ones missed the time target
(measurements-0.2.0.md). I first blamed the builder's CPU, then the rate of a single connection. Reusing
the rows' known cells, parallel ranged reads and uploads, and overlapping merges with deltas gave no
measurable gain there: the builder's link was saturated. Measure the link first. Loading merged shards in one
wave at repair priority did help: rollouts went from 45-54 s to 22-29 s.

Next: take merging off the upsert's critical path (a separate build, or on the nodes, which hold the
inputs), and cache id lists and deltas on the builder. On 1.5M `trained` items, CPU per query after 24
upserts was 1.38x, against a target of 1.25x; I did not profile it.

## The failed queries during upserts

The runs at 45M and 1.5M items failed 20% and 0.5% of their queries, for no known reason. I repeated the 24
upserts on 300,000 `trained` items and three servers, with a request log, on a machine with other load.

| Queries/s | Cores for the cluster | Failed | Errors |
|---|---|---|---|
| 400 | 24, shared | 0 of 27,881 | |
| 2,000, with the builder on the same cores | 24, shared | 0 of 200,158 | |
| 2,000 | 24, shared | 0 of 199,500 | |
| 2,500 | 3, of which the servers got 1.5 | 19%, 78 of them before the first upsert | All shed |
| 2,500 | 4, shared with a compiler | 11% | Shed, or timed out in the client |

No query lacked a replica, so these are overload and not a fault of the cutover. The load comes from the upserts
themselves: at 2,000 queries/s the servers used 0.8 to 1.2 cores before, 2.4 to 3.1 while upserts ran back to back,
and 1.2 to 1.5 afterwards. A profile gave 26% to staging, where each of the 48 deltas is verified and probed, and 14% to
the reconciler, mostly comparing digests. That cost follows the number of deltas, not their rows. Next: probe the
deltas of one upsert together, and join only the shards that changed.

A rollout on 144 nodes of one machine (192,000 items, 300 queries/s) behaved alike: no failure in 30,681 queries on 24
cores, and 3,687 on 6 shared cores, all shed or timed out, and most of them after the activation.
