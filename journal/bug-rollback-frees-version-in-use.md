# A rollback freed a previous version that clients still used

**Found by** a tester of the operator's tools. After a change of the model, `rollback --to` an earlier version failed every query in the old space until the target had loaded.

**Cause.** Only a rollout checked that the previous version is idle. An alias holds two versions, so staging a third frees it.

**Fix.** The rollback exits with 75, and names the two ways on. A first form also required a positive rate of fallback queries, and a second tester showed that it missed
clients with under one query a second. A second form used only the idle period of a rollout, and so refused every such rollback for 10 s after a change of the space or a
migration, which two upgrade tests showed. Routers now also report whether any request has asked for the version.

**Test.** `test_rollback_to_a_third_version_keeps_a_previous_version_in_use`.
