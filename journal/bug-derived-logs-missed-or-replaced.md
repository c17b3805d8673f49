# Logs of 0.2.0 upserts were derived too late, or replaced by incomplete ones

**Found by** a tester of the upsert guards, after an upgrade from 0.2.0.

| Symptom | Cause | Fix |
|---|---|---|
| A stale export undid an upsert of the version that 0.2.0 replaced last | Only the active version's log was derived | A validation derives the rollback target's too |
| The rollback of an exact catch-up of over 64 vectors was refused | Likewise | So does that comparison |
| After a `rebuild`, an incomplete log refused no export | Only the active version's log was checked for the marker | Earlier logs are checked until a full rollout discards them |
| `activate --discard-upserts` then left every later night refused | It compared nothing, and so recorded no incomplete log | The activation marks those that [the admission found](bug-aborted-rollout-discards-log.md), also for a catch-up |
| `gc` deleted nothing in a full store | It could not write the derived log | It then keeps those bases, and collects the rest |
| Right exports were refused after `gc` | Two versions with one sample shared an entry, and the last derivation replaced it | The entry has the parts of both, and lists their histories |
| Likewise, if a validation overlapped `gc` | It replaced the complete log by its own | It reads the entry again before it writes |
| Likewise, if 0.2.0 built an upsert after `gc` | The derivation ignored the derived log of the base | It continues that log |

**Cost.** A validation reads the newest blob of each log once more. After a `rebuild`, refreshes and the next full version
still need `--discard-upserts` if the log is incomplete.

**Limit.** If the `gc` of 0.2.0 has deleted the bases of the version that 0.2.0 replaced last, only its sample and its remaining
deltas are compared. The other changes are stored nowhere, and refusing every export for them would stop each such upgrade. It is an
expected failure.

**Tests.** In `tests/test_upgrade.py`: `test_upserts_that_a_previous_leader_replaced_stay_protected`,
`test_derived_log_survives_gc_and_later_previous_upserts`, `test_gc_keeps_the_bases_of_a_log_that_it_cannot_derive` and
`test_previous_upsert_without_its_base_blocks_exports_unless_its_sample_is_complete`. In `tests/test_catch_up_rollback.py`:
`test_exact_catch_up_that_a_previous_leader_activated_rolls_back`. The overlap has no test in the suite.
