# Building 45M rows in bounded memory

## Problem

The input is 23 GB in row order, a segment needs all rows of its shard, and the default hash spreads
every shard over the whole file. The build may use 16 GiB. On the test hosts the input and the store
already fill the disk.

## Options

| Option | Reads | Extra disk | Result |
|---|---|---|---|
| Load everything | 23 GB | None | Exceeds the memory limit by itself |
| Spill each shard to a temporary file | 46 GB, and 23 GB of writes | 23 GB | Not built: the disk is not there |
| `mmap` and gather each shard | Up to 48 passes once the file exceeds the page cache | None | Not built: mapped pages count as RSS, and a truncated file gives SIGBUS and no message |
| One pass per group of shards that fits | 4 passes with the default limit, and one for the training sample | None | Chosen |

The cost of passes alone, on an exact build of 4.8M rows from the page cache (medians of three, load
average 40 to 50): 1 pass takes 2.7 s and 20 CPU-s, 6 passes take 5.4 s and 20 CPU-s, and 24 passes
take 24 s and 35 CPU-s. Up to 6 passes the extra reads are lost in the noise of the CPU time. The
wall time grows because the smaller limit also builds fewer shards at once. From a cold disk each
pass costs a sequential read, which was not measured; at 500 MB/s, five would take 230 s.

At 45M with `ivf` the build took 249 s, 2,009 CPU-s and 8.3 GiB at a load average of 49 to 92.
Scaled from 4.8M, an exact build of those rows is about 190 CPU-s, so nine tenths of the time is
training, cell assignment and calibration evidence. 2,009 CPU-s are 63 s of 32 free cores. The
reader was therefore not tuned further.

## Details that mattered

- The limit is split in half: gathered vectors, and segments under construction. The second half
  bounds the concurrency at 6 shards for 45M. The index code runs nested oneTBB loops, so each
  shard's task is isolated; otherwise a waiting thread could start another shard on top of it.
- A parallel pass reports the error of the lowest row, so a bad file always gives the same message.
- Fortran order is one read per column and chunk. Together with float16 conversion it costs 22
  against 20 CPU-s, within the noise, so it has no faster path.
- `PutBlob` always writes. Skipping a blob that exists would keep a corrupt one, and verifying it
  first costs a full read.
- Expected answers come from scoring every row, not from the index, since the calibration that an
  `ivf` search needs exists only after all segments do. It also keeps the canary independent of the
  code that it tests.

## What is still wasteful

When `ivf` cannot beat `exact`, that is known only after calibration, and the build then makes all
segments a second time. The `ivf` blobs stay until garbage collection. For 100,000 Gaussian items
and 1,000 queries, such a build took 13.4 CPU-s and left 177 MB, against 0.9 CPU-s and 71 MB for
`--index exact` (medians of three, load average 78). The second pass is thus 7% of the time, and the
rest is the measurement that decides, so it stays. The build cannot delete the `ivf` blobs itself: a
version with a lower `--recall` may share them.

## Tag file

One line per row with comma-separated tags is what a dataframe column of lists becomes with one
`join`. Trailing blank lines are refused as a row count mismatch although editors add them: a blank
line is a row without tags, so tolerating them would accept a header line whenever the last row is
untagged, and shift every tag by one row. Quoted fields are refused because `"a,b"` from a CSV
writer may mean one tag or two.
