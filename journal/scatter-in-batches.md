# Scatter in batches

## Problem

On twelve servers, three replicas missed 30 ms in 75 of 76 windows while 37 of 96 cores were busy. Queries shared frames, but
each sub-query had its own encoding, digest, timer, hedge and cancellation, a query touched 5.3 nodes where 4 suffice, and
every thread of a server was a router with its own connections.

## What a batch owns

| Option | Outcome |
|---|---|
| One attempt tree per batch | Not built. A query that is refused, costly, partial or in a second round must leave its batch with a copy of the tree, and frames in flight would then belong to several batches. |
| A tree per query; the frame owns the timer, the latency sample and the cancellation (chosen) | The proof of coverage is unchanged. Every send, whether a first attempt, a hedge, a failover or a second round, passes its open leaves to one function, which groups them. |

Only the limit differs between the nodes of a batch, so it travels beside the encoded queries. A fetch sends all its ids to
each node, which skips those of other shards. A frame has one batch, and several frames share a write.

## The cost of a query

The targets were 30 us in the router and 5 us for each further node. **Neither is shown.** The runs had one router loop, 4 or 16 nodes,
2,400 `easy` items, `exact`, k=300 and 4,000 QPS from `lockstep bench`, on 32 cores with a load average of 90 to 430. Most were
saturated and shed queries. The later build also has the circular scan. The three pairs on 4 nodes that failed no query in their first second:

| Queries per frame, before and after | Router's loop, us per query | Nodes' loops after, us per sub-query | Second rounds |
|---|---|---|---|
| 2.1, 3.6 | 142, 125 | 34 | 0.87%, 0.08% |
| 26, 20 | 48, 48 | 7.7 | 0.65%, 0.04% |
| 21, 21 | 44, 57 | 6.6 | 0.68%, 0.05% |

The cost follows the queries per frame, and not the format: the old frames already shared their system calls. A profile of the router
is flat, with 23% in the kernel, 9% in nghttp2 and 9% in the merge. Next: repeat this on an idle machine.

## The model

`experiments/scatter_model` runs the real engines of 12 or 24 servers in virtual time, with 1% of the frames delayed by 100 ms,
hosts that stall for 5 ms, bursts of 1.5 times, and revolutions that grow with the work in the scan. It has no packet costs and no
client hedges. Each figure is one seed; the mean p99 of its scenarios moves by about 0.5 ms with any change, and that of a
scenario near saturation by 5 ms.

| Scenario | Bare round trip, p99 | Client's p99, ms | Hedges |
|---|---|---|---|
| 12 servers; 24 servers | 10 | 29.5; 26.1 | 2%; 3% |
| 24 servers with more stalls | 14 | 30.4 | 5% |
| 12 servers, 83% busy in a burst | 10 | 37.7 | 2% |
| 12 servers, one dead; 24 at two copies, one dead | 9; 10 | 31.8; 29.3 | 2% |
| 24 servers whose zones cut the catalog differently | 10 | 27.5 | 6% |

4 to 8% of the queries meet a straggler, so the p99 is that of a hedged query: two round trips and three revolutions beside the
client's own round trip. It stays within 30 ms only while a revolution stays near 3 ms.

## Hedging earlier did not help

The guess was that a circular scan is so regular that a hedge can start just after the usual latency.

| A frame is late after a round trip's percentile plus | Mean p99 of ten scenarios, ms |
|---|---|
| Twice the node's mean time (chosen) | 33.3 |
| The mean plus three deviations | 32.7 |
| The mean plus two deviations, at p90 | 36.5 |
| 1.25 times the mean, at p90 | 44.0 |
| Twice the mean, or 1.25 times the siblings' latency once one of four is left | 39.3 |

Quiet scenarios gained 2 ms. But a burst lengthens all revolutions before one router's few samples show it, the budget goes to
frames that are not late, and real stragglers then wait. Scaling the limit by the recent slowdown of all nodes, or hedging only once
half of the siblings have answered, changed nothing beyond the noise.

On 24 machines, hedges were 11% of the sub-queries at 6% of the shards, and 28% of them won: a hedge needed two nodes, each at the
cost of all its shards. The budget now counts that cost. Where a hedge needs four nodes, the noisy scenario of `replica_choice` went from 18 to 24 ms.

## One copy's nodes

A cover costs the sum of its nodes' scores, plus the highest score for each node. With the sum alone, three idle nodes made up for one
that was five times slower. Greedy covers from each replica of one shard still used 8.5 of 24 nodes in the planner's layout, and
9.2 on machines: early in a cover, a node of another zone overlaps nothing yet. Covers that prefer their first node's zone use 8.0.
The price is capacity with a dead node among unequal cuts, 0.79 of the ideal on twelve nodes against 0.85 with a smaller weight of
the highest score; that weight sent too many queries to partial copies.

Unequal cuts also make a zone as slow as its slowest host. With equal cuts each group chooses among its hosts alone.

## Each rule removed in turn

Figures are p99 in ms, from this model and from `experiments/replica_choice`, during the development of the rules above.

| Rule removed | Effect | Outcome |
|---|---|---|
| Frames in flight in the score | Mean 32.7 to 41.9; half of the queries fail at 85% load | Kept |
| Waiting for the source's and the target's time | Two copies and a dead host: 42 to 202 | Kept |
| A cancelled frame as a sample | Hot shard: 94% answered | Kept |
| At most four copies | Long searches in overload: 41% answered, against 50% | Kept |
| Several covers; the overlap factor; a shard to the cheapest chosen node | Slow node: 14 to 24; 0.3 more nodes; killed node: 13 to 24 | Kept |
| Latency in the score; its jitter | Slow node: 14 to 18; 85% load: 9 to 12 | Kept |
| At most three medians | 7% stragglers: 18 to 22 | Kept |
| No round trip for the local node | 1 ms when quiet | Kept |
| Slow start; decay with time; recovery with the mean | A unit test fails | Kept |
| Preferring the local node; a target delay of one batch | None, but the models have no packets, and little gain from batches | Kept |
| Renewing admission's limit; 16 queries per measurement | Overload: 37% answered; hot shard: 90 to 125 | Kept |
| Early hedges | 0.5 ms worse on 24 servers, but 42 to **30** where a group has one node left: it was always the last, and was asked again | Now wait for a slower node's extra time |
| A separate budget for early hedges | None | Deleted |
| A reserve for very late frames | None, because no scenario exhausted the budget. With a budget of 3%, 35 to **110** | Deleted, then restored as a rising delay |
| A whole-copy rule, a scatter penalty, a completion factor, a fixed overhead in shards | Follow from the cost of a cover | Deleted |
| Preferring a zone | More nodes per query; but a killed node at 68% load: 21 to 12, where a search costs only its shards | Kept |
| Slow start after a refusal; the cap on a sample | One node refuses: 4.3 to 5.8 sub-queries; unequal hosts: 41 to 48 | Kept |
| Admission's reset after an idle period | None, now that the limit doubles without a queue | Deleted |

## Admission

The limit on queries in flight renewed itself whenever it deferred a call. It is made for the mean, so calls that arrive in groups
kept it in force for ever after one stall, with idle nodes. It now doubles, and is not renewed, while nodes report under 2 ms of queue.

On 24 machines with one host down, two windows still had 100 ms of deferral in their slowest queries, with 45% of the cores idle. All
routers saw node queues then. Whether the limit left those nodes idle is not visible in samples of 5 s. In virtual time, a router leaves
a single node with a queue and defers nothing.

## Packets

- A server had one event loop per thread: 168 senders of 476 QPS on 24 servers, and one query per batch. It now has one per four threads.
- Each entry of the log cost a packet on every connection, 50 a second beside about 35 replies. A node now waits up to 50 ms for a
  reply to carry the news, and less with few routers. Its gain was not measured.

## Second rounds

A margin of 3 standard deviations misses 0.1% as nodes are added, and 3.5 still gives 0.11% on 16 nodes and 0.36% on 48. The margin now
grows with the logarithm of the node count. On 24 machines, 3.5 gave 0.06%.
