# Keeping changes within the memory limit

## Problem

The leader refused writes only after a node had reported full memory. One large write, or the replay in a new replica, could
exceed `--index-memory-limit` by any amount, and loads ignored the changes so that no planned wave would hang. The fault suite
needed an allowance for that.

## Decisions

| Question | Option | Result |
|---|---|---|
| Who enforces it for writes | The node stops applying, or drops replicas | Every replica of a shard fills at the same moment, so one write would stop takedowns or answers |
| | The leader admits by an estimate (chosen) | An entry is unconditional, so this is the only place that can refuse |
| What a write costs a node | Its whole size | Refuses a write at 1/48 of what 48 nodes hold |
| | By hash shard and version (chosen) | Assigned shards still pay the whole size |
| Reports lag by up to a second | Refuse while earlier costs are unreported | A value is counted as its whole block of 64, so a stream would be refused with most memory free |
| | Keep the write queued until the next report (chosen) | Only a write that does not fit by itself is refused |
| A load that does not fit beside the changes | The planner always subtracts them | Each report changes its input. A replay raises them, which cancels its own load, which lowers them |
| | The node reports a shortage for 30 s (chosen) | The planner's input changes only then. It evicts extra replicas, or reports the shortfall |
| Compaction | All due segments or none | A large merge that does not fit blocks the small ones, and searches slow down |
| | The newest segments that fit in a quarter of the free memory (chosen) | |

Only the choices were built. A shard's table from rows to tags, about 12 bytes a row, is allocated by the first change that
reads a tag. It was most of the 800 KiB that 1,100 changes took in `test_full_rollout_fits_beside_a_day_of_changes`, which had
passed only by exceeding the limit. A shard with up to 64 tags now needs none. For the others, nodes report it separately.
Of the remaining 480 KB, 290 are superseded values that expire after 5 s, so a rollout is refused only for half of the changes.
 Charging it with the write's own estimate refused the second write of a stream: the report that
included the table was compared with an estimate from before it.

In the one-machine peak hour, a server kept 33 segments instead of 32 after another had been lost during staging, and refused
writes until the retirement. Repairs may use the reserve, and nothing took it back. Replicas above `--min-replicas` now yield
when the node returns.

## What the fault suite showed

Its nodes hold 1 to 2 MB, and their changes reached the size of their segments, so its rollouts had fitted only by exceeding the
limit. Its limits are now multiples of one version with an estimate of its changes. It also found three defects:

- Writes stayed refused for good. The memory was mostly dead rows, and the compaction that would free them was estimated with
  them, and given a quarter of almost nothing. It now counts live rows, and may use the margin.
- Each snapshot counted the states of all its segments, although it shares those that did not change.
- A buffer counted its earlier copies even if no snapshot had them, which doubled the estimate of a large write.

`test_replay_stays_within_the_limit` failed once, with a peak 22 KB above the limit. The replay exceeded it in most runs, but the peak
is sampled and rarely saw that: its admission counted neither tags and attributes nor the next doubling of buffers that already had rows.
It now charges each change by its encoded size too, and admits only as many as fit beside the doublings that they can cause.

## The refusals in the peak hour

The peak hour of commit `30eb82bf` refused 3.7% of its changes, which is 11 of 300 s. The first explanation was that two versions with their changes
fill 1.4 times the steady memory. The nodes' metrics show otherwise. Their limit was 2,818 MiB.

| State of a node | Replicas and lists, MiB | Changes, MiB | Left for writes after the margin, MiB |
|---|---|---|---|
| Eight replicas of two versions | 2,682 | At most 59 | At least 62 |
| After the retirement: six replicas, with lists of 2, 4, 3 and 6 of them | 2,788 | 24 to 25 | None, on five nodes, for 5 to 10 s |
| In the trim: one of two replicas released, and the merge of the other four begun (calculated) | 2,777 | About 35 | Under 1 |

So merges took the memory. A merge that replaces lists left an eighth of the changes' memory free, while the leader refuses writes below a quarter, and
estimates up to 2.4 MiB for one write. Such a merge now leaves that quarter, and 1% of the limit for the writes during it. The lists of 3 were needless too:
see [the time at two replicas](replica-layout.md#the-time-at-two-replicas).

The next peak hour on separate machines refused none of its 3,000,000 changes, at a peak of 1.36 times the steady memory. Fewer bytes per change, or evicting the previous version for writes, would not have helped, and were not built.

## A replica that was loaded again and again

In a history at the memory limit, one node loaded and drained the same staged replica about 25 times. For 30 s after a shortage, it reported its present changes plus what the refused replay had
needed. A replay that then succeeded counted twice, so the planner cancelled its replica, which lowered the report. Now only another shortage raises the reported requirement.

That replica was optional, too: the planner filled free memory with staged replicas above `--min-replicas` wherever it had no groups. They must now add a fifth to the capacity, as with groups.
A repetition had more writes and filled the memory sooner, so it is no comparison. It had no such loop, but its staging still took 56 s: each node reports its shortage only once it has a load, and the planner then tries another.

## What remains

- The estimate is an upper bound for a write's own rows and values, but one row can double a full buffer of up to 4,096. The
  margin of a quarter covers that only while compaction keeps buffers small.
- A write that is in the store's round trip when a wave is planned is counted by neither. Nor does a new leader know the costs
  that its predecessor had not seen reported.
- A cluster can take so many changes that no full rollout fits. It used to exceed the limit then, and now needs refreshes.
