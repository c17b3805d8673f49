# Stock gRPC clients never left an unready router (O5)

**Found by** a tester of release 0.2.0. With the shipped service config, calls kept failing beside a healthy router.

**Cause.** gRPC's default policy keeps a working connection and ignores health checks.

**Fix.** A stock client now [moves to its next address](../docs/reference/clients.md#other-languages) when a router is not ready.
No cost was measured.

**Test.** `test_stock_clients_leave_a_router_that_is_not_ready`.
