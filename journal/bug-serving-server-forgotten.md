# A replaced server that still served was forgotten

**Found by** a tester of recorded histories. A server was cut off and replaced under its name, from a snapshot of its disk or after a
clean restart. `blocklist add` exited with 0, and the old server returned the item.

**Cause.** The leader took an equal `instance_id` as proof that two routers cannot both run, but it came from a file, which a copy has too.
It also assumed that a router which had announced its shutdown stayed down.

**Fix.** The id is a digest of the kernel's boot id and the inode of the locked data directory. A stopped router counts like any other
without a lease, and `status` lists it once it may use a replaced node.

**Cost.** A disk that moves to another host and address cannot be told from a copy, so the old entry needs `remove-node`. So does a
stopped router once a node has changed its address. Until then takedowns exit with 75.

**Regression.** A tester of the control plane found that an upgrade with the default `--grpc-port` then left every old router in the
table, unlisted, and failed takedowns of string ids. A router is now also forgotten when its name returns on its host with another boot id,
or, if it had no id, after it announced its shutdown (`UpgradeOrRebootWithANewPortLeavesOneRouter`).

**Tests.** `test_replaced_server_fails_takedowns_until_it_is_removed`, `StoppedServerMayHaveRestartedBesideItsReplacement`.
