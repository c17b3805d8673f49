# A staged rollback target answered with an epoch

- **Found by:** a tester who checked recorded histories.
- **Symptom:** A request that named the version got the `version_epoch` of its earlier activation, and not 0. The same
  tester saw `remove-node` answer "no node is named" for a router that still held its lease.
- **Cause:** The saved entry was staged unchanged. The removal looked only among the nodes.
- **Fix:** Staging clears the epoch, and the removal names the lease.
- **Test:** `CommandsTest.StagedRollbackTargetHasNoEpoch`, `CommandsTest.RemovalOfARouterWithALeaseNamesTheCause`.
