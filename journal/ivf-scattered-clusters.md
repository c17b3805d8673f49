# Cells for small scattered clusters

**Problem.** A tester of the search gave 12 groups of 25 rows an offset each. Searches by their ids had a recall of 0.63 at k = 10. The rows stay in the cells of
their topics, and [a half-space cell](ivf-group-cells.md) needs 32 rows that are far from the mean.

## Options

Mean recall of searches by the shifted ids at k = 10. *Cosine* is the catalog of `test_small_shifted_groups_are_found_by_id`, and `l2` that of the tester, with 200,000 rows.

| Option | Cosine | `l2` | Remarks |
|---|---|---|---|
| Before | 0.847 | 0.634 | |
| Wider tails for searches that select 4 times the typical rows | 0.895 | 0.919 | Plain queries cost 1.8 times as much. Some rows of a group look ordinary to their search |
| Half-spaces, seeded from rows that are far from their cells | 0.908 | 0.634 | With varying norms, the fit drifts into the nearest topic |
| **Ordinary centres from the same seeds** | 0.996 | 0.968 | Plain queries on the first catalog cost 1,600 rows in place of 3,100 |

Training takes the eighth of its sample, up to 8,192 points, at the widest angles from their cells, and finds the 12 nearest of each among them. Such a set gets a
centre if it is spread over at least 6 cells, and the centre lowers its squared distances by a quarter. Up to 128 are added. That gave 55 cells on the first catalog,
mostly for topics that k-means had missed, and 11 for the 12 groups of the second. The format is unchanged.

Without a guard, a catalog whose rows also cluster in components that the queries lack got 128 such cells, and a query scanned 87% of it.
`test_items_that_differ_in_components_that_queries_lack` showed that. The cells are now added only if the cost estimate finds at most 10% more scanned rows.

A first form also took points at the borders of cells, mostly in few dimensions. Candidates now have a cosine of at most 0.75 with their cell. Those needless cells
made three tests fail through hits that the codes lose even if all lists are scanned. That weakness remains. Two of the catalogs have hundreds of duplicates, which share the error of their codes, and the third has 8 dimensions.

## Beyond the group

At k = 30 and 100, `l2` still had 0.918 and 0.909. The hits after the group are in the tails of many cells, and calibration had thinned those tails for items whose
hits are in their own topic. A search by id that selects twice the typical rows now adds the lists that an unusual query would. The means at k = 10, 30 and 100 are
0.977, 0.956 and 0.982. At three times the rows, k = 30 had 0.947.

Searches by ordinary ids cost 1.6 to 1.9 times as much on that catalog, 1.0 to 1.4 times on four others, and at most 7% more on `trained`. Searches by vector do not change.

## Limits

A cluster needs 12 rows in the training sample of 2 million, so about 270 in a catalog of 45 million. One group of the `l2` catalog got no cell, and leaves the first
percentile of these 300 ids at 0.7 for k = 30. An existing version needs a full build or `rebuild`.
