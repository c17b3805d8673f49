# A rollout at 1.4 times the memory refused writes, or was refused for the changes

Found by a tester of the system's limits, in three forms.

## Writes during a rollout

Six nodes with 1M items took 10,000 changes a second through a full rollout, and refused 33 of 200 writes.

**Cause.** Two replicas of each version leave 21 of 449 MiB. The planner's reserve was suspected, but it had kept no optional replica. Once a sixteenth
of a shard's prices had changed, the node indexed that column again, which by the estimate takes 1 MB for each of its 16 shards.

**Fix.** While under a tenth of the limit is free, that index waits until a quarter of the rows have changed, unless it frees memory. The same run then refused none of 213 writes.
A block of changed values also grows by an eighth instead of doubling, since its superseded copies keep their capacity.

With more memory, the reserve was at fault: it was chosen once, at the admission, and optional replicas then kept the rest. It now grows with the changes
while a version is held or retained, as far as the predicted capacity still carries the peak.

**Cost.** While memory is short, a filter on a changed column evaluates up to four times as many rows one by one.

**Tests.** `LiveShardTest.ShortMemoryDefersOnlyAnIndexThatExceedsItsChanges`, `CapacityTest.ReplicasAboveTheMinimumYieldToGrowingChanges`, and
`test_peak_hour_scenario_on_one_machine`, which has 200 changes a second and its staleness criterion again.

## A rollout that waited for ever

A version's items without a vector did not fit beside those of the active version. Its replay failed every second, and the rollout neither activated nor ended.

**Cause.** The admission knows the size of neither a replay nor those items, and nothing ended a rollout that it had misjudged.

**Fix.** The leader rejects a rollout that has lacked `--min-replicas` for 10 s because of shortages that nodes have measured. A size in the manifest was not built: it would cover only
those items, and their memory is no fixed multiple of their encoding.

The test showed one more defect. A write of tagged puts copies the last block of tags of each buffer, which the leader did not count, so a burst of writes exceeded the limit by 3%.

**Tests.** `test_rollout_whose_pending_items_fit_only_once_ends`, `MemoryAdmissionTest.PutCostsTheCopyOfABlockOfTags`.

## Changes that leave no memory for a full rollout

This remains. With steady size S, changes C and three replicas, the activation needs two replicas of each version: 2/3 (S + C) + 2/3 S. At 1.4 S that
allows C = 0.1 S, or 0.08 S with the margin, while writes are accepted up to C = 0.32 S. No order of waves changes that sum. From 1.85 S on, it holds for every C that is accepted.

| Written vectors, of 120,000 | Limit, MiB | Segments and changes, MiB | Full rollout |
|---|---|---|---|
| 18,000 | 56 | 38 + 5 | Activates |
| 50,000 | 68 | 38 + 15 | Activates |
| 87,000, until writes are refused | 72 | 38 + 27 | Activates |

So the planner admits rollouts close to that bound. Each way beyond it gives up something else, and none was built:

| Option | What it costs |
|---|---|
| Refuse writes at 0.08 S | Three quarters of the memory for writes, also where only refreshes are used. |
| Activate with one replica | P7 and P8: a node's failure then fails queries. An operator can choose it with `--min-replicas`. |
| Evict staged replicas for writes | The rollout never activates, so nothing frees the changes. |
| Retire the previous version for writes | `--retain`. It does not help before the activation. |
| A node rewrites its segments without the replaced rows | It keeps every promise, for changes that add no item. But a segment is shared by digest with refreshes, peers and merged lists, and would have to be rebuilt at the rollout's lowest capacity. |

Refreshes of a few shards free the changes in place, and the full rollout then fits: `test_refreshes_free_the_changes_that_leave_no_memory_for_a_full_rollout`.
`CapacityTest.RolloutFreesTheChangesThatFillTheSpareMemory` and `CapacityTest.WavesLeaveMemoryForTheWritesDuringARollout` ask for 1.57 S and 1.43 S within 1.4 S, and remain expected failures.

Two weakened tests therefore cannot return to 1.4 S alone. Changes of 23% of the items take 0.18 S, so that rollout is tested at 1.58 S. At 1.4 S, the fault scenarios
`six_servers` and `rationed_small_writes` had changes of 11 to 13% of their 2 to 4 MB, and no full rollout was admitted in four minutes. Their limits stay at 1.65 S.
