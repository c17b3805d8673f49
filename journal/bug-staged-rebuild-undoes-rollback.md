# A staged rebuild brought back a withdrawn upsert

Found by a tester of the [first fix](bug-rebuild-undoes-refresh.md): `rollback` withdrew an upsert while its rebuild was
held, and `activate` applied it again.

**Cause.** The source of a rebuild was checked only at its admission.

**Fix.** The table records how many upserts the rebuild includes, also for a catch-up of it. An activation that leaves
fewer rejects the pending rollout, and a rollback during its validation makes it busy.

**Cost.** One more field in the table's entry of a version.

**Test.** `test_staged_rebuild_does_not_undo_the_rollback_of_its_source` in tests/test_rebuild.py.
