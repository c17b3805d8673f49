# Applying the change log in a node

## Problem

A write was a version, so only the version that it was built on had it. Every other resident version served the old
item: the previous space without a time limit, a staged version from its activation on, and a rollback target after
the rollback. Each resident version must instead apply the log, also while its replicas come and go, and all shards of
an answer must be at one position.

## Decisions

**The unit is a segment with its export positions, not a version.** A `LiveReplica` decides by itself which changes
are its own: its segment holds the id, or the id hashes to it and `IdOverrides` does not say otherwise. Versions only
refer to live replicas, by a key of everything that the state depends on. So a refresh shares the changes of its
unchanged shards with its base, and replays nothing for them. A state per version would have held those changes up to
five times: active, previous, next and two departed versions.

A manifest does not say whether its shards are hashed. A replica finds out with one pass over its ids. A change then
costs one hash and one binary search per hashed version, and one binary search per resident shard of an assigned one.

**One position per node.** A position per replica would let a router use a replica during its replay, but every
reply frame would carry up to thousands of positions. With one, a replica must have the node's whole log before it is
published.

**A catch-up never reads under the follower's lock.** The options:

| Option | Why not |
|---|---|
| Replay under the lock | The follower, and with it takedowns, stall for the whole replay |
| Replay repeatedly, and the last time under the lock | The last replay can still need the store, because memory has only recent entries |
| Buffer the entries that arrive during the replay | Chosen. Only the last few buffered entries are applied under the lock |

A replay can end beyond the node's position, or on another fork that the follower has just switched to. The replicas are
adopted only once the node's history contains the replay's end. A first draft compared only the final positions, which
accepted a replay of one fork that was continued with the entries of another.

One thread replays, and takes all replicas of a version that became warm during its last replay. Waiting for the whole
version would save replays, but one stuck fetch would then keep every other replica from serving.

**A skip to a checkpoint keeps the replicas.** The first design discarded all changes at every reset, because a dropped
fork needs that anyway, and assumed that only a node that lagged for long would skip. But two large writes in a row
cause a checkpoint while all nodes still apply the first, and all would have stopped serving together. Now they replay
from their own end and keep answering there. The positions in between have no state on that node.

**Superseded values** stay for 5 s after the next entry, not after their own, so an idle log never expires its end.
A router names older positions that it still needs in each frame. Restarting a long call at a new position was the
alternative, and never ends if one round takes longer than the retention.

**Memory.** Changes count towards the limit, are never dropped, and stop writes near it. At first they also delayed the
loads of a staged version. With a limit of 1.4 times the segments, a rollout beside 1,100 changes then never ended: the
controller had planned a wave without them, and waited for loads that waited for memory. Even a planner that knows
the changes cannot prevent that, because they grow after the plan. So a node starts every load that fits without them.

The scaled-down peak hour then still refused 43% of its writes. There were three causes:

- The planner's reserve for changes was all or nothing. Where 1.25 times the changes did not fit, waves filled each node with a 33rd
  replica that the rollout did not need. It now leaves as much as fits.
- The last wave loads new replicas while the old ones drain, and so reached the limit for a moment. A load now waits for the changes'
  memory while the node is freeing some, which cannot hang. That alone still refused 3 writes in half of the runs: the merged lists of
  the unloaded replicas stayed until the hard limit forced them out. They now yield at the same margin.
- At 200 changes a second on 96,000 items, ten times the peak hour's rate per item, the changes need about 1.4 MB per node, and the 32
  required segments leave 1.25. A third of that is the snapshots of the last 5 s, about 1 kB per shard and entry.

## What remains

A node that stopped in order is not awaited by takedowns. If it restarts without etcd, it serves again before a leader
knows, unless the leader's [probe](one-authority.md#processes-without-a-lease) reaches it. Three remedies in the node fail:

- Not answering before it has a lease turns a restart during an etcd outage into an outage of its replicas.
- Answering only with a recent confirmation of the log's end does the same while the store is down too.
- Deleting its table at an orderly stop does not help, because routers pass it theirs.

Such a node still follows the log, and a router checks answers against its own list. So a blocked item is returned only
if both lack the entry. Closing that needs a durable record of the restart, written by whoever confirms the node's
catch-up. A router cannot confirm a catch-up at all: no takedown waits for it, so it may lack one that the node has lost.

At 1.4 times the steady memory on 6 servers with 48 shards, a rollout needs 1.34 times, and a further segment takes 0.04.
A plan with the reserve for changes fits. But in the one-machine peak hour, where a server is killed during staging, one
server still ended with 33 segments instead of 32, and about 2,600 of 9,000 changes were refused until the retirement.
Counting the changes beside optional merged lists, and keeping the reserve while a node is missing, did not change that.

The node checks each candidate's string against the blocklist while the list holds any string. Routers did that on the
final hits before, which is cheaper, but needed a second round and a router that has the list.
