# A restore of etcd undid `remove-node` of a router

**Found by** a tester of recovery. The router was missing again, so `blocklist add` exited with 75 whenever a node was
down.

**Cause.** The snapshot revives the router's report, and the leader registered it as new.

**Fix.** A report from before the recovered table registers no router. It costs nothing.

**Test.** `test_restore_of_etcd_does_not_return_a_removed_router` in `tests/test_etcd_loss.py`.
