# One plan for all nodes of a query

This moves the first pass of [check-and-widen](ivf-check-and-widen.md) into the router. All times are from a shared machine whose load
average was 50 to 170, and are two to four times those of an idle one. Counts of rows and recalls do not depend on the load.

## Problem

Each of a query's 8 to 48 nodes ranked all cells, predicted the k-th score and selected lists: 13 of a sub-query's 158 µs on separate
machines. It also forced training to choose few cells, which made `easy` items [five times as costly](peak-hour-batched.md).

## Design

The router runs the same planner on the quantizer's estimate of the list sizes. It sends the cells with their bands, the threshold, the floor
and the margins. A node scans that one pass and returns its hits above the floor. The router applies the planner's check to the merged hits.
If that fails, the nodes repeat the query and plan for themselves, so there is still one planner and one rule.

| Where the check runs | Outcome |
|---|---|
| On each node, with its share of the plan | Not built. A node with 6 to 40 hits needs a floor with their Poisson margin, and cannot tell a wrong prediction from an assigned shard without hits |
| In the router (chosen) | Lists and thresholds are those of the unsplit search for any number of nodes, so calibration measures what is served. A failure costs a round trip |

A node with all shards keeps planning for itself, because it widens without that round trip.

While over a fifth of a version's plans fail, as when written rows of another kind are most hits, the router plans one query in 40. A request with up
to k / 4 exclusions is planned as if those were its best items.

At k = 300, from `ivf_benchmark`, before whole searches also got the wider margin of short lists:

| Data | Planned | Repeated | Bytes | Recall on 1; 4; 16; 48 parts |
|---|---|---|---|---|
| Really trained, 1.5M | 99.8% | 0.05% | 73 | 0.952; 0.957; 0.963; 0.970 |
| `item2vec` | 99.4% | 0 of 2,000 | 73 | 0.958; 0.956; 0.957; 0.965 |
| `als` | 100% | 0.5% | 74 | 0.966; 0.958; 0.955; 0.952 |
| `easy`, 11M, without that margin | 99.8% | 1.3% | 99 | 0.962; 0.959; 0.961 on 12 parts |

The cost of the really trained 1.5M items at 32 queries per batch, in µs, over two alternating runs of two repetitions. The whole search took 113 to 141,
and 174 to 214 in one disturbed run. The target is 1.2, 1.4 and 2 times that, so **48 parts miss it**.

| Parts | Each part plans: per part; per query | The router plans, in 7 to 10: per part; per query |
|---|---|---|
| 4 | 33 to 35; 132 to 140 | 27 to 30, disturbed 43 to 47; 117 to 126, disturbed up to 198 |
| 16 | 18 to 21; 290 to 333 | 11; 178 to 185 |
| 48 | 15; 715 to 740 | 7.1 to 7.4; 348 to 362 |

The profile of one of 48 parts is flat: about a sixth for the transform and the tables, as much for 18 ranges, and the rest for scanning and rescoring.

## Each change by itself

On an eighth of 45M generated `trained` items, at k = 300:

| Change | Before | After |
|---|---|---|
| The router's plan: the start of a search, µs | 27 to 33 | 11 to 14 |
| A cell costs 1,500 rows, for its ranges on 8 nodes, instead of 48: cells; rows; recall | 112; 98,300; 0.9531 | 64; 99,300; 0.9530 |
| No transformed vector in the plan: bytes | 716 | 183 |

Cell costs of 400 and 5,000 gave 82 and 52 cells, with 98,000 and 103,600 rows. A plan took the router 13 µs. In a cluster with a change log it also
has the three nearest cells of the written rows, for which every node had computed a second product with all centroids.

## What failed

- **Sending the transformed vector.** The wrong guess was that the product with the basis matters. The cluster's profile has it at 0.9 µs per
  sub-query, and 512 more bytes on the wire cost more.
- **The old calibration.** Its first recall with plans was 0.940. It searched a sample of the shards for its share of k, and that search's floor
  had the Poisson margin of 40 hits where the catalog's has that of 300. Nodes had the same margin, which hid the difference. Calibration now
  plans for the catalog's k, checks and repeats as a router does: 0.954 on 8 nodes, and 0.959 on 48. Its bytes end with a marker, and
  routers leave a stored version without one to the nodes' plans.
- **Repeating a query as if it had no plan.** With the best 200 items blocked at k = 100, all plans failed, and three nodes then had a recall of
  0.939: each had too few hits to notice. A repetition now tells them, and they search as for a request with exclusions, which had 0.951.
- **Equal thresholds for small parts.** `als` had a recall of 0.945 on 16 parts and 0.935 on 48. A short list's one block spans many bands, and the scan
  narrows its margin by the block's typical row. The deeper floor of a node's own plan had hidden that too. A pass now adds the largest such change,
  times the share of its slots that are in first blocks.
- **Counting a failed plan's pass in calibration.** A refresh whose outliers were most hits then seemed to scan 102% of its rows, and was refused.
- **Counting a request's vectors.** The first run on a cluster planned nothing, because its clients sent a vector for each of two spaces.
- **Rescoring fewer spare hits.** A node rescores 112 rows for a limit of 63 and a share of 37. But the error of a fine estimate changes a rank by a
  factor of 1.5, and the count of a node's hits varies by only 1.15, so the spare hits are nearly all needed as the fine margin. The 24 rows of the third
  line cost about as much as the lists that would restore its recall.

  | Weight of the spare hits; lowest margin | Rescored | Recall; first percentile |
  |---|---|---|
  | 0.6; 0.7 (kept) | 112 | 0.9537; 0.81 |
  | 1; 0 | 84 | 0.9501; 0.79 |
  | 1; none, and the whole margin at the floor | 88 | 0.9517; 0.83 |
  | 1.5; the same | 75 | 0.9468; 0.81 |

- **A score in place of the limit.** The predicted k-th score is wrong by up to 2.6 times the hits, so it bounds a reply only from about 16 nodes on,
  where the floor now does that.

## Open

- Filters, long exclusion lists and calibrations that need a probe, such as searches by id on `trained` data, are still planned by each node.
- A node whose items differ by over 10% or 25% from its manifest ignores plans. The router could scale them by a reported count.
