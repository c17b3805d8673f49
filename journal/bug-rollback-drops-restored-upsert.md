# A rollback dropped an upsert that had been withdrawn and restored

**Found by** a tester of upserts. `rollback` withdrew an upsert, and `rollback --past-upserts` its build. After
`rollout --force` of that upsert, a rollback without a flag brought an old price back.

**Cause.** Only a full activation with `--discard-upserts` recorded that upserts were undone, and only those of the
replaced version. So the restored upsert looked like a catch-up, and the exemption for
[recomputed fields](bug-rollback-refused-after-exact-catch-up.md) applied. In a cluster without an earlier log nothing was
compared, and a deletion was undone too.

**Fix.** Every activation that may undo upserts adds their logs to `withdrawn_upsert_logs` in the same table update. Their
items get no exemption, and neither does a field in which the target has the value that the upsert replaced. A comparison
that is missing, or older than the rollback of an upsert, counts as a restoration; the model test found these cases. The list is
separate from `earlier_upsert_logs`, because a withdrawn upsert must not block later exports.

**Cost.** A new field in the table, of up to 1,024 entries for 7 days, whose blobs `gc` keeps. A log has all upserts since
its build, and a rollout with `--discard-upserts` withdraws all logs. So the rollback of a catch-up with a recomputed field
needs the flag more often in the week after either.

**Tests.** In `tests/test_lost_upserts.py`, from `test_return_protects_a_withdrawn_upsert_of_a_recomputed_attribute` to
`test_withdrawn_upsert_blocks_neither_exports_nor_the_rollback_of_a_catch_up`, and `CommandModelTest`.
