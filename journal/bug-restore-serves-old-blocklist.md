# A restore without the store served blocked items (W2)

**Found by** a tester of release 0.2.0. After a restore of etcd and all disks with the store unreachable, routers were
ready with an old list.

**Cause.** A starting router waited 5 s for the store and then served.

**Fix.** It waits for the store, or for a node that [has read it since its own
start](takedowns.md#a-restore-without-the-store).

**Cost.** After every node has restarted, routers need the store.

**Test.** `test_routers_wait_for_the_store_after_every_process_has_stopped`.
