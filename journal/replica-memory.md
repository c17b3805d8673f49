# The memory of replicas on virtual machines

## Problem

In the peak-hour runs, every window above 150 ms followed an unload of replicas. The design said that
a segment's memory returns to the operating system at once.

## What stalls a guest

A 4-core Firecracker guest with free page reporting answered 2,000 TCP pings a second while a small
program did one thing at a time. Each figure is the longest round trip of a second; one run.

| Action | Longest round trip, ms |
|---|---|
| None | 5 to 10 |
| Touch 3 GB of new huge pages | 5 to 26, and 3.3 ms of CPU time per MB |
| Unmap those 3 GB at once | 100 to 241, every 2 s for 17 s |
| Unmap 1 GB at 40 MB/s | 29 to 41, every 2 s |
| Write 1 GB at 200 MB/s: buffered, direct, or buffered and dropped from the page cache | 6 to 14 |
| Read 1 GB at 200 MB/s, direct | 8 to 14 |
| Delete a 1 GB file that is not in the page cache | 10 to 14 |
| Delete a 1 GB file that is in the page cache | 97 to 161, for 6 s |

The stall is about 0.4 ms per MB freed in the last 2 s. The guess that the disk cache's writes stall the
network was wrong; its pages in the page cache do, when the cache is trimmed.

## Options

| Option | Outcome |
|---|---|
| Unmap at once | Worst windows of 203, 320 and 605 ms after the three unloads of the peak hour |
| A random delay of up to 4 s per node | 43, 93 and 219 ms. Removed: 8 GiB stall a node for longer than any tolerable delay. |
| Keep the memory for ever | Not built. It would cause no stall, but the resident set would stay at the limit. |
| Reuse it for the next load, and unmap the rest at 8 MiB/s | Chosen. By the figure above, a stall lasts 7 ms. |

Reuse moves single huge pages with `mremap`, so segments of any sizes share the pool and nothing is
copied. Spare pages are marked with `MADV_FREE`, so a machine that needs the memory need not wait for
the rate. Cached files are dropped from the page cache as they are written and read.

## Marking the pages

In a peak hour, the one window above 20 ms had a p99 of 75 ms. It began 0.1 s after the table that retired the previous version,
when each serving host unloaded 8 GB. A small program on such a host took 73 to 77 ms for `MADV_FREE` on 4 GB, while six other threads
lost 14 to 32% of their speed. Pages are now marked one at a time, 0.4 ms apart. The next run on the same hosts had a worst window of
24 ms; it also had the clients' earlier spilling.

## What remains

The first touch of a new huge page takes over 6 ms of CPU time on these guests. Reuse avoids it only for the
bytes that the rollout has already freed. The guess that the kernel cannot preempt it was wrong; see
[staging](staging.md).
