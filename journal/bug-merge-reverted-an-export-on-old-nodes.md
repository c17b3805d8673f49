# A merge reverted an export on nodes of 0.4.0

**Found by** a tester of the fixes to `restore`. During a rolling upgrade, about two thirds of the answers had a lost price in place of a later export's.

**Cause.** A merge appends writes that precede an export, each with a `MergeCondition`, which 0.4.0 ignores.

**Fix.** If a retained version has an export after the fork's base, `restore` fails before it merges while a node's report is of 0.4.0, and names the
node. Leaving those writes out, as before, was rejected: other aliases, other shards and rollbacks would lose them for good.

**Cost.** Writes stay blocked until those nodes are upgraded. A node of 0.4.0 that is down during the merge must be upgraded before it starts.

**Test.** `LogRestoreTest.MergeBeforeAnExportRequiresNodesThatEvaluateItsConditions`.
