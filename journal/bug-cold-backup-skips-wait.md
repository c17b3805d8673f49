# A backup of a stopped cluster disabled the leader's wait for a node

**Found by** a tester of the operator's tools. After a restore of etcd and the store, the next takedown erased a later one.

**Cause.** The leader waited only for nodes that the table lists as live, and that backup lists none.

**Fix.** If a table with an epoch lists no live node, the leader waits for those that it lists as missing.

**Cost.** A controller that is elected while every node is down always reports `recovery_blocked` until one starts.

**Tests.** `test_restore_of_etcd_and_the_store_waits_for_a_server`, `TableRecoveryTest.WaitsForANodeIfTheTableListsAllAsMissing`.
