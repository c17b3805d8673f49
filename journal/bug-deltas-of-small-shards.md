# The deltas of small shards leave no memory for a full rollout (open)

**Found by** the long fault scenario `overlapping_faults_with_s3`, with seed 41. After two upserts of 2% on 48 shards of 250 items,
a full rollout at 1.4 times the memory was refused, with a shortfall of 215 KiB and no failed node. The deltas were 13.6% of the
base segments, so the version did not fit, and P7 held. But docs/upserts.md says that deltas stay below about 9%, and that this memory
suffices.

**Cause.** `PlanMerges` counts rows. A delta of dimension 32 also has about 3 KB of fixed size, as much as 17 rows: a whole tile of
codes, the section table and the sample answers.

| Items per shard | 250 | 1,000 | 4,000 | 10,000 |
|---|---|---|---|---|
| Largest deltas in 12 upserts of 2%, `exact` | 28.1% | 11.8% | 8.4% | 7.9% |
| `ivf` | | | 8.6% | 8.3% |

**Not fixed.** The policy could charge each delta its fixed size. That was not tried: nearly every upsert of a small catalog would
then merge its shards, so the many tests of deltas on such catalogs would stop testing them. The affected shards have a few megabytes
at most, and the refusal names the shortfall.

The long scenarios with 48 shards at a `memory_factor` of 1.4 fail for this reason when a full rollout follows their second upsert.

**Test.** `test_deltas_leave_memory_for_a_full_rollout` is an expected failure for 250 items per shard.
