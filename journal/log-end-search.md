# Finding the end of a long log

## Problem

A new leader must find the newest checkpoint, the entries after it, and any entry beyond a gap, which shows that the
store has lost something. S3 lists from a start key, but a directory cannot, so the leader read every entry's name. It
also listed all checkpoints, one per 500 entries. `gc` removed one object per round trip, which at 30 ms is 33 a second,
while a stream adds up to 50.

## Options for a directory

| Option | Verdict |
|---|---|
| Subdirectories of `log/` | Exact, but a running process of 0.4.0 would not find the entries |
| A marker object with the last position | One more write per entry, and a backup copies it at another time than the entries |
| List in the background, after the start | The leader would append before it knows of a gap |
| Probe the positions after the end | Chosen |

The search asks for 2,048 consecutive positions, and for about 120 more at growing distances, and repeats that from the
last hit. It finds any entry beyond a gap of up to 1,024. Beyond a longer gap it finds a long run, and the listing of
checkpoints shows the rest. To hide, entries must thus follow a gap of over 1,024 whose checkpoints are lost too. A node
that holds them still reports the loss. `gc` can leave a gap of any length, but deletes in ascending order, so the search
lists as before if the store lacks the entry at which it starts. `restore` always lists (`DetectLongGap`), so
it finds an entry beyond a gap of any length. At first it listed only after the probes had found one, and missed the rest
(`EntryBeyondAGapOfAnyLengthIsReported`). A leader that misses such an entry fails to append when it reaches its position.

On S3, the last page of checkpoints is found by doubling and bisecting the start key. All are listed only if none on
that page is usable.

## Concurrent deletions

Two checks relied on `gc`'s strict order: if the store has entry p, it has not freed the key of p + 1. A batch breaks
that. Overwriting each batch with fences first would keep it, but doubles the requests, and fails on a full store. Instead,
the first append of a term and a follower's poll of the store now look for a later checkpoint, which every freed key has.
`gc` then removes 16 objects at a time. A process of 0.4.0 lacks that check, which matters only if its end is in the
batch that `gc` is deleting, so a day behind.

## Numbers

`scripts/benchmarks/time_long_log.py`, with 5M changed items in a directory store. Each figure is from one run with two
deaths of the leader, at a load average of 60 to 90 on 32 cores. About 3 s are the lease.

| Entries | Writes resume after, s | Peak of a controller, MiB | Peak of a server, MiB |
|---|---|---|---|
| 10M, before | 14.6, 13.9 | 52 | 489 |
| 1M | 3.2, 3.5 | 53 | 483 |
| 10M | 3.8, 3.9 | 54 | 457 |

A directory store still reads the names of all checkpoints, of which 10M entries have 20,000. `gc` holds the keys of all
garbage in memory.

**Tests.** `LogEndSearchTest`, `test_leader_reads_no_name_of_an_entry_that_the_checkpoint_replaces`.
