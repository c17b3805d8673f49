# Stock gRPC clients never left a hung router (O5)

Found by a tester of release 0.2.0. After a router was paused, every call failed beside a healthy one.

**Cause.** The kernel keeps the connection open, and the documented setup had no keepalive. Nothing in a service config
replaces it: C-core and Go do not implement hedging, `DEADLINE_EXCEEDED` leaves no time for a retry, and a health watch
stays silent. The kernel also accepts new connections, for which gRPC waits 20 s by default.

**Fix.** The [documented setup](../docs/clients.md#other-languages) has keepalive and a connect timeout of 1 s. After the
pause, calls succeeded again in 1.3 s (grpcio 1.78), 1.6 s (grpc-js 1.14) and 3 s (grpcio 1.51).

A connect timeout failed for grpc-go 1.33, whose `pick_first` has one for all addresses, and spends it on the first. It
leaves with `round_robin`, after 11 s, because it permits no keepalive interval below 10 s.

**Cost.** One ping per second and connection. Calls whose deadline passes before the client leaves still fail; only
hedging or a local router avoids that.

**Tests.** `test_stock_grpc_client_leaves_a_paused_router` and `test_go_client_leaves_a_paused_router`.

## On a slow link

A tester of the router found that these options failed a response of 11 MB at 20 Mbit/s with `ping timeout`. The
acknowledgement of a ping waited behind up to 4 MB in the router's socket and 1 MiB in its write buffer. A client connection
now leaves at most 128 KiB unsent in the kernel, and its parts grow beyond 64 KiB only while each is written in 20 ms. A large
response costs more system calls. `test_ping_overtakes_a_large_response` shows it.

**Open.** A request whose upload takes over 2 s still fails, at 1.5 MB and 5 Mbit/s. The ping then waits in the client's own socket, so the
router cannot acknowledge it, and a longer timeout would delay every failover.
`test_stock_client_with_keepalive_completes_a_slow_upload` shows it.
