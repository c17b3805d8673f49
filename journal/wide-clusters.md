# Wide clusters

## Problem

On 144 machines, 13.9% of the queries took over 100 ms with hedging on, at 80,000 QPS. Every query went to 48 nodes. The
measurements are in [the benchmark](../docs/benchmarks/wide-clusters.md); this page has the reasons.

## Why hashed shards stay late

| Suspect | Evidence at 10,000 QPS | Verdict |
|---|---|---|
| The budget | Hedges added 2 to 3% against 8%, and next to none was denied | No |
| Queueing in nodes | 0.2 to 0.8 ms on average | No |
| Packets | A router sends 48 frames per group, however few its queries. With 8 routers, the client's bare round trip to them had a p99 of 14 to 18 ms. With 24, the late queries fell from about 34% to 10% | Partly |
| The delay | 11 to 15 ms. The slowest 1% spent 11 to 26 ms before their last hedge and 8 to 12 ms in its round trip | Yes |

The delay follows the network's 93rd percentile, and 38% of the queries pay it. A longer batch interval helped 8 routers and
hurt 24, in one run each, so the default stays. Hedging at the 80th percentile is the next thing to try.

## Two levels against shards of cells

| At 10,000 QPS | Frames per query, router and relays | Busy cores of the servers' hosts | p99 ms |
|---|---|---|---|
| Hashed, 8 routers | 9.7 | 101 | 59 |
| Two levels, 8 routers | 4 and about 22 | 161 | 260 to 305 |
| Hashed, 24 routers | 17.5 | 118 | 47 |
| Cells, 24 routers | 6.4 | 67 | 25 |

Two levels do halve a router's frames. But a relay forwards the few queries of one frame, and its thread also searches, so the
cluster handles far more packets, and every query waits in two queues. The routers then hedged 3.8 sub-queries per query. Dedicated
relays were not tried. The design stays behind `--fan-out two-levels`.

Shards of cells won, and the docs recommend them for wide clusters. They are not the default of `build`, which does not know the
cluster, and whose hash is what pipelines use to select the rows of a refresh.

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

## Next

- A node ranks all cells, and assumes that it has a part of each. Ranking only its own should cut the 310 µs of a sub-query, and the
  recall of 0.99 shows that it searches too much.
- The controller places replicas by size. The hottest shards need more of them: the busiest node had 2.5 times the mean load.
- The builder chooses the number of cells for one search of the whole catalog, but each node repeats the choice of lists. At 45M
  `trained` items it estimated 1.2 ms, and ten sub-queries cost 12.7. Its cost model should count the fan-out, or the router should
  rank the cells once. Shards of cells were not run at that size.
