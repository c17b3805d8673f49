# A router was ready before it could answer (O20)

**Found by** a tester of the control plane: with a hung store, a rolling restart that waited for `/readyz` failed queries.

**Cause.** Readiness meant a table, and later a verified blocklist, but not the version's manifest or a connection to a node.

**Fix.** `/readyz` and the gRPC health check need the active and previous versions loaded, which also covers a format that the router
cannot read. Until the first load, gRPC calls fail at once, so stock clients move on. `/readyz` also needs a connection to some node,
unless all are down. A first attempt without that exception kept routers that start before the nodes unready. Requiring every shard was
rejected: one lost shard would remove all routers from a load balancer, and with them `allow_partial`.

**Cost.** None measured.

**Test.** `test_router_is_ready_only_with_its_version_and_a_node`.
