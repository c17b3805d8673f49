# Wide clusters

## Problem

On 144 machines, 13.9% of the queries took over 100 ms with hedging on, at 80,000 QPS. Every query went to 48 nodes. The current
measurements are in [the benchmark](measurements-0.2.0.md). The first series, at the clients and without their hedging:

| At 10,000 QPS | Routers | Above 30 ms | p50 ms | p99 ms | Probe's p99 | Sub-queries per query | QPS per busy core |
|---|---|---|---|---|---|---|---|
| Hashed, `--hedging off` | 8 | 43% | 25 | 131 | 15 | 48 | 86 |
| Hashed | 8 | 32 to 36% | 26 to 27 | 58 to 60 | 18 | 48.9 | 87 |
| Hashed, `--batch-interval 8ms` | 8 | 20% | 23 | 49 | 14 | 48.9 | 88 |
| Hashed | 24 | **10%** | 19 | 47 | 14 | 49.3 | 69 |
| Hashed, `--batch-interval 8ms` | 24 | 18% | 20 | 75 | 14 | 49.3 | 69 |
| Hashed, `--fan-out two-levels` | 8 | 89 to 90% | 71 to 83 | 260 to 305 | 15 | About 12 from the router | 58 |
| `--sharding cells` | 24 | **0.3 to 0.4%** | 8 | 24 to 25 | 10 | 6.4 | 117 |

At 40,000 QPS, cells answered 31,000 with hedging and all without; at 80,000, 34,000 to 41,000. A sub-query cost 310 us, or 130 us
hashed, and the busiest node had 2.2 to 2.5 times the mean load. On 45M `trained` items, 192 cores with hashed shards answered 8,900 QPS at
12.7 ms per query, and had a p99 of 39 ms at 3,000.

## Why hashed shards stay late

| Suspect | Evidence at 10,000 QPS | Verdict |
|---|---|---|
| The budget | Hedges added 2 to 3% against 8%, and next to none was denied | No |
| Queueing in nodes | 0.2 to 0.8 ms on average | No |
| Packets | A router sends 48 frames per group, however few its queries. With 8 routers, the client's bare round trip to them had a p99 of 14 to 18 ms. With 24, the late queries fell from about 34% to 10% | Partly |
| The delay | 11 to 15 ms. The slowest 1% spent 11 to 26 ms before their last hedge and 8 to 12 ms in its round trip | Yes |

The delay follows the network's 93rd percentile, and 38% of the queries pay it. A longer batch interval helped 8 routers and
hurt 24, in one run each, so the default stays. [Early hedges](hedging.md#wide-queries) helped in a simulation. On the machines they
lowered the routers' mean latency from 14.8 to 13.7 ms, in one run each on different hosts, and the p99 not visibly.

## Two levels against shards of cells

| At 10,000 QPS | Frames per query, router and relays | Busy cores of the servers' hosts | p99 ms |
|---|---|---|---|
| Hashed, 8 routers | 9.7 | 101 | 59 |
| Two levels, 8 routers | 4 and about 22 | 161 | 260 to 305 |
| Hashed, 24 routers | 17.5 | 118 | 47 |
| Cells, 24 routers | 6.4 | 67 | 25 |

Two levels do halve a router's frames. But a relay forwards the few queries of one frame, and its thread also searches, so the
cluster handles far more packets, and every query waits in two queues. The routers then hedged 3.8 sub-queries per query. Dedicated
relays were not tried. The design has left the serving path; `experiments/query_path_designs/run.sh` builds it.

Shards of cells won.

Their gain depends on the data. With 1.5M items and 48 shards on one machine, a query searched 8.6 shards of `trained` at
recall 0.99, but 28 of `als`, where 41% of the queries also needed a second round.

## What failed

- **Skipping by each shard's share of a cell.** A refreshed row that moved to another cell is one of hundreds there, so its shard
  was skipped: only 68% of such rows were found by their own vector, although the mean recall held. A shard now counts with the
  hits of every cell of which it has a row.
- **One shard for all outliers** was dropped unbuilt, because every query would search it. The router scores them instead.
- **Calibrating on the real shards.** The gate on the worst shard demanded recall from shards that hold only a query's last hits,
  and raised the scan from 4.3% to 16.5% of the rows. Calibration now uses a hashed sample of all shards.
- **The capacity gate** refused the first such version at 7.4 times the cost of the hashed one, because each node searched every
  sample query, and a distant query is the most expensive. It now counts only those that a router would send.
- **A predicted minimum score at 2k rows** gave recall 0.948 and a second round for 27% of the queries. At 4k to 16k rows, and after
  a fix in the node's search, recall was unchanged and nodes saved 1 to 12%. It is set at 8k.
- **The guess that a `two-tower` query needs one to three shards.** It searches 6.3.

## Cells by default

`build` does not know the cluster, and pipelines select the rows of a refresh by the hash.

- **Cells for every `ivf` build** was rejected: six servers gain nothing, and a lost shard then loses whole categories.
- **The saved routing table** in the store tells `build` the node count (chosen). So equal input no longer gives equal bytes on
  every store, unless `--sharding` is given.
- **A refresh by hash** touches all shards. Rewriting them all would make it eight times as large, so it writes deltas.
- **Split builds** stay hashed, because their machines may have only the rows of their hashed shards.

## Placement by load

Shares measured by the builder were rejected unbuilt: under Zipf traffic the top query alone is 8% of the load, and it is not among the
sample queries. Routers report the searches instead. Moving replicas cannot help a node that holds one, so hot shards get extra ones, which
no invariant counts and any claim evicts. Adding one replica at a time never started: a quarter of a shard with 2.4 times the mean
load makes a cold node hotter than the hot one. The planner now adds the fewest that help.

On 144 machines at 80,000 QPS, the goodput rose from about 40,000 to 73,000. Extra replicas, [the hedges' new
margin](hedging.md#wide-queries), a cheaper index and the next change were not measured apart.

## Planning for the held cells

A node assumed a share of every cell, so its first round was 48 times too large, and it ranked all cells again. With only its own cells,
the nodes' CPU time per query on a busy machine fell from 8.4 to 5.1 ms on 4.8M `two-tower` items. On 1.5M `trained` items it did not
change beyond the noise (5.1 to 4.3, and 4.6 to 5.4). Mean recall fell from 0.985 and 0.988 to 0.982 and 0.983.

## The second series

It ran commit `997c389`. The load generators' hosts were deleted after a copy of their files had failed, and there was no budget to repeat
it, which is why the benchmark has only the routers' figures. The 144 nodes began as 24, and took their replicas from those in under a minute.

## Cells for three replicas

With hashed shards at two replicas, the partner of a failed node is in every query: 120,000 sub-queries a second in a burst. With cells it
is in about half of them, so they were tried for the peak hour on the single engine. On 12 servers the first run shed 45% of the load, at
1,500 us per query.

| Change | Evidence, on 45M easy items | Its own gain |
|---|---|---|
| The router completes the ranking, and nodes keep to it | A node without the best cells searched for its own best rows, far below the query's. Ranking further cells was over half of all CPU time | 1,500 to 390 us on 12 servers, with two smaller changes of the index between the runs |
| Neighbouring groups of cells on one node | Consecutive shards are on different nodes, so that all share a refresh, and `build` numbered the groups consecutively | 3.5 to 3.1 of 6 nodes per query, by calculation from 1,920 predictions |
| Rows are assigned by their stored values | float16 moved a few rows to another cell, whose queries then searched both shards | Not measured by itself |
| A table per shard | Shards of cells share no list, and a sub-query scanned the rows of shards that it had not named | Not measured by itself |
| A refresh moves rows, as deltas | Six refreshed shards would each hold a row of most cells | Not measured; by calculation, most queries searched them all |

The ranking is complete when the other cells have few hits at a threshold of `depth` times k rows, which is also the nodes' minimum score. Six nodes on a busy
machine, 600 queries, one run each:

| Depth | Unranked hits, in tolerances | Cells | Rankings left incomplete | Nodes' us | Recall: mean, first percentile |
|---|---|---|---|---|---|
| 4 | 1 | 156 | 4.4% | 648 | 0.985, 0.93 |
| 2 | 0.3 | 158 | 7.6% | 819 | 0.984, 0.93 |
| 2 | 1 | 99 | 1.2% | 445 | 0.983, 0.93 |
| 3 (chosen) | 3 | 81 | 0.7% | 377 | 0.983, 0.92 |
| 2 | 10 | 74 | 0.6% | 397 | 0.981, 0.89 |

**Two faults of recall** showed on the way. Neither was visible in a build's calibration, which samples hashed shards.

- The first percentile was 0.78, and 0.55 with a higher minimum score. A node estimated the unranked cells from its mean rows per cell, a sixth of the catalog's,
  although it holds all cells of a large cluster. It now takes its share of the ranked cells: 0.93.
- With long exclusions the mean was 0.90 to 0.945. A node that lacks the best rows cannot see that they are rejected, and kept a ranking that was made for them. Merged
  tables had hidden this, because it did see the rows of the shards that were not named. It now extends the ranking: 0.97.

## Next

- Repeat the series on 144 nodes, for the clients' p99.
- Find why three of 24 nodes with hashed shards were five times as expensive. A guess: one popular query that is slow on their shards.
- Weigh a shard's load by its search time, not by the count, and lower the threshold of 1.2 times the mean.
- Run `trained` at 45M with cells. The depth and the tolerance of a complete ranking were chosen on easy data.
