# An aborted rollout ended the protection of a lost or incomplete upsert log

**Found by** a tester who reviewed the upsert guards. After `rollout --hold --discard-upserts` and `abort`, a stale export
activated without a flag, and undid an upsert that 0.2.0 had not logged. The same tester saw `activate --discard-upserts` wait
for a hung store.

**Cause.** The admission marked those logs as discarded, and nothing removed the mark when the rollout failed. To find them,
`activate --discard-upserts` compared the versions again.

**Fix.** Every comparison of a full rollout records these logs in `unverifiable_log_digests`. Only the table update that activates
it with `--discard-upserts` marks them, so `activate --discard-upserts` reads nothing. A rollback or an upsert marks none.

**Rejected.** Marking every earlier log at that activation needs no field, but would ignore a log that the store loses later.

**Cost.** If a log is lost while the version is held, the next full version needs the flag too. While such a log is in force, a
catch-up needs the flag even if its base was held with it.

**Tests.** `test_previous_upsert_without_its_base_blocks_exports_unless_its_sample_is_complete`,
`test_aborted_rollout_does_not_discard_a_lost_earlier_log` and `test_discarding_activation_does_not_wait_for_the_store`.
