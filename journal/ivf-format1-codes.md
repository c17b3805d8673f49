# The codes and the scan of ivf

This is the index of release 0.1.0. Its training and the experiments named here are in commit e3a6a86.

## Problem

A random cache line costs 5 to 10 ns on our machines however far ahead it is prefetched (2 GB in huge
pages: 9 to 11 ns for single lines, 5 to 7 ns per line in runs of eight). A rescored row is 9 lines, so
the codes must be short and also accurate enough that little more than k rows are rescored.

## Bits and dimensions

`build/release/compare_ivf_designs`, 4.8M two-tower rows, k = 300: scalar codes of the residual, with 4
bytes of factors. The last column is arithmetic, for 5,600 scanned rows and 576 bytes per rescored row.

| Components | Bits | Bytes per row | Rows to rescore for 99.5% of the hits | KB per query |
|---|---|---|---|---|
| 56 | 1 | 11 | 3,818 | 2,261 |
| 56 | 2 | 18 | 875 | 605 |
| **56** | **4** | **32** | **378** | **397** |
| 56 | 8 | 60 | 325 | 523 |
| 128 | 1 | 20 | 1,833 | 1,168 |
| 128 | 2 | 36 | 595 | 544 |
| 128 | 4 | 68 | 341 | 577 |
| 128 | 8 | 132 | 300 | 912 |

With 4 bits, the margin that a node returns anyway (99 hits for a share of 75) covers the extra rows.
A cascade from 1 or 2 bits through int8 was the first idea, but a list of one or two rows costs a whole
cache line whatever its codes' size, so shorter codes would save almost nothing. Product codes were not
built, for the same reason and because their kernels need blocks of 32 rows per list.

Codes are row-major. The scan writes the address of every row to a flat queue, and one kernel runs over
it with prefetches at a constant distance, whatever the lists' lengths. Filters use the same queue.

## Changes to the search

Per query over 48 shards in four sub-queries. The machine's load average was 15 to 90, so separate runs
differ by 30%; the figures marked A/B alternate the variants in one process every 50 queries.

| Change | Effect |
|---|---|
| First working version | 165 us |
| Better cells (ivf-format1-partitioning.md) | 10,860 to 5,600 rows, 103 to 67 probes |
| Cell-major list directory | Lookups took 3.3x the time of the scan itself, and now about the same |
| Sort a node's hits by counting higher scores | 3.5 us; `nth_element` and `std::sort` had cost as much as the rescoring |
| Prefetch the first line and the id of all rows before rescoring (A/B) | 63.5 to 60.6 us |
| Prefetch each list while filling the queue (A/B) | 63.3 to **70.1** us: rejected |
| Prefetch the whole queue before the kernel (A/B) | 63.5 to 65.8 us: rejected |
| Prefetch all directory tables first (A/B) | 63.3 to 63.5 us: rejected |
| Kernel prefetch distance of 1 KB instead of 4 KB (A/B) | 63.5 to 71.6 us: rejected |

Wrong guess: that overlapping the prefetches with the queue's arithmetic would hide them. Most of these
reads miss the TLB, and a prefetch that waits for a page walk appears to hold its place in the
instruction window. Tight loops of prefetches overlap more walks.

The directory is process-wide state outside the segment files, about 0.5% of their size. The alternative,
merging the codes of a node's shards into one array, would also remove the partly used cache lines (an
estimated 25 us), but it copies 6% of the index outside the memory limit at every step of a rollout.

## The planner

Every query reads all centroids. In 8 bits with three float columns they took 1.8 MB at 26,000 cells; in
4 bits with packed columns 0.9 MB, and the best few hundred are then recomputed from the 8-bit ones.
Together with a third as many candidate cells, that took planning from 47 to 21 us. A two-level ranking
was rejected by estimate: a group of random 48-dimensional centres explains too little of a member's score.
