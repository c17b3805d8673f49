# The layout and the scan of `ivf` lists

This describes release 0.2.0, whose commit 461bbe2 runs the commands. [One search](ivf-search.md) says what has changed.

## Problem

On trained embeddings a query scans about 5% of the rows. Format 1 spent 625 us on 72,000 rows, because each of 48
segments held a few rows of every probed list. Times here are of one thread on a shared machine, without the service.

## Options

| Question | Options | Choice |
|---|---|---|
| Where a list lies | One piece per segment; one copy per node that joins its segments' pieces | The copy (*merged lists*). It costs 7 to 13% more memory, and the stored segments, and so refreshes and placement, stay per shard. |
| The kernel | Table look-ups of product codes; 8-bit multiplication of scalar codes after a rotation | Multiplication. It needs no table per query and cell, and gives an error bound per row. Look-ups were rejected by their instruction count, and not built. |
| Bits per component | 1, 2 or 4 | Training measures the rows scanned and rescored with each. A block of 16 rows takes 10 ns from the cache and 68 ns from memory with 4 bits, and 8.2 and 38.5 ns with 2. |
| Who ranks the cells | Each node; the router | The router, from 1,024 cells. On 12 nodes and 1.5M `two-tower` rows, node time per query fell from 2,083-2,219 to 1,766-1,984 us, and the router's rose by 30 (three runs, loaded machine). |

## What each change gains

`build/release/ivf_benchmark DIRECTORY --checked-queries 500 --timed-queries 2048 --batch-sizes 1 8 64 1 8 64 1 8 64` on 1.5M `trained`
rows at k = 300, commit `da11116`. Each row changes one thing, and has a mean recall of 0.957 to 0.961. Times are CPU us per query: the
median of three, and the range for single queries. Four cases ran at once on 32 cores and shared the memory bandwidth, which
alone moved the default from 287 to 403 us. So the counts are exact, and a difference in time below 1.5x shows nothing.

| Case | Rows scanned | Rescored | Batch of 1 | 8 | 64 |
|---|---|---|---|---|---|
| Default (4 bits), beside other cases | 64,230 | 545 | 403 (383 to 713) | 423 | 336 |
| Default, as the last case | 64,230 | 545 | 287 (284 to 299) | 298 | 286 |
| `--no-merge` | 64,194 | 545 | 693 (607 to 923) | 714 | 653 |
| `--query-metric false` | 102,906 | 1,775 | 778 (623 to 908) | 775 | 823 |
| `--bits 1` | 164,597 | 13,544 | 2,853 (1,893 to 3,004) | 1,986 | 2,229 |
| `--bits 2` | 75,048 | 1,746 | 383 (382 to 454) | 400 | 380 |
| `--bits 4`, with the cells chosen for it | 61,968 | 544 | 456 (411 to 525) | 432 | 405 |
| `--float16` | 64,189 | 545 | 518 (431 to 528) | 478 | 397 |
| `LOCKSTEP_INSTRUCTION_SET=avx2` | 64,230 | 545 | 404 (293 to 450) | 322 | 291 |

- Merged lists gain about 1.7x, and the queries' metric 1.6x in rows and 1.9x in time.
- Two and four bits cost the same: half the bytes per row are offset by three times the rescored rows. One bit loses 7x.
- Batches, float16 and AVX-512 gain nothing measurable. The scan waits for memory, and rescoring is a seventh of the time.

## What failed

- **Sharing reads in a batch**, on which the plan relied. A batch of 64 costs 251 to 404 us a query on `trained`, and single
  queries 270 to 417. Searches choose their lists in rounds, and share only the lists of one round. At a rate that holds
  the p99, batches are also far smaller than 64.
- **The scan is therefore bound by memory.** On the running service, 100,000 rows of 2-bit codes took 328 us, which is
  12 GB/s, the rate of one core on that machine. Rescoring took 135 us. Idle etcd members and wake-ups added 130 us at 2,000 queries a second.
- **Tight clusters of low rank** (`two-tower`) cost 1.6 to 2.4 times what format 1 did. Format 1 projected them to 56 components and
  planned once. Format 2 keeps all components, which item searches and unusual filters need, and each node
  repeats the prediction for 200 to 500 cells in every round: 31% of a search at 1.5M rows.
- Writing the matches of a block in a second pass, so that no store address depends on a score, gave no measurable gain.
  Prefetching into the first-level cache gave 5 to 10%, and no prefetching cost 4 to 35%.

[Two codes per row](ivf-codes.md) followed from these results, and replaced the single code and the flag `--bits`.

## Restoring format 1's trainer

It was considered for `two-tower`, where format 1 carried 79,989 QPS of the peak hour and format 2 carried 61,141, and was not
built. It would keep two trainers and two calibrations, and bring back filters that cost 3 to 30 times a plain query.
