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

| Data | Planned | Repeated | Recall on 1; 4; 16; 48 parts |
|---|---|---|---|
| Really trained, 1.5M, before the change of the cell cost | 99.7% | 0.1% | 0.9545; 0.9574; 0.9597; 0.9562 |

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
  plans for the catalog's k, checks and repeats as a router does: 0.954 on 8 nodes, and 0.959 on 48.
- **Repeating a query as if it had no plan.** With the best 200 items blocked at k = 100, all plans failed, and three nodes then had a recall of
  0.939: each had too few hits to notice. A repetition now tells them, and they search as for a request with exclusions, which had 0.951.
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

- Filters, exclusions and calibrations that need a probe, such as searches by id on `trained` data, are still planned by each node.
- A node whose items differ by over 10% or 25% from its manifest ignores plans. The router could scale them by a reported count.
