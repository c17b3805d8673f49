# Stock gRPC clients never left a hung router (O5)

Found by a tester of release 0.2.0. After a router was paused, every call failed beside a healthy one.

**Cause.** The kernel keeps the connection open, and the documented setup had no keepalive. Nothing in a service config
replaces it: C-core and Go do not implement hedging, `DEADLINE_EXCEEDED` leaves no time for a retry, and a health watch
stays silent. The kernel also accepts new connections, for which gRPC waits 20 s by default.

**Fix.** The [documented setup](../docs/reference/clients.md#other-languages) has keepalive and a connect timeout of 1 s. After the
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

## Slow uploads, and downloads at 2 Mbit/s

Testers of the router then failed an upload of over 2 s, and a download at 2 Mbit/s. Release 0.2.0 documented no keepalive for stock
clients, so their calls did not fail this way.

**Causes.** The router granted a window of 16 MiB, so a whole request entered the client's socket before the ping. In the other direction,
up to 480 KiB still preceded the acknowledgement.

**Fix.** The connection's window starts at 64 KiB, and grows to twice the most data of any 250 ms. Output is written in parts of 32 KiB, with
16 KiB unsent in the kernel. Uploads pass at 0.8 Mbit/s, and downloads at 1 Mbit/s.

**Failed attempts.** Without `grpc.http2.ping_timeout_ms`, grpcio 1.78 completes every download, but had not left a paused router after
10 s. Without BDP probes it still failed at 1 Mbit/s.

**Cost.** A new connection's window [needs some round trips to grow](bug-window-starts-slowly.md). Downloading 36 MB on loopback took 62 to
113 ms, against 44 to 121 ms, on a busy machine.

**Limit.** No server can acknowledge a ping that the link itself delays beyond the client's timeout. With the 80 KB queue of the tester's
proxy that happens at 0.5 Mbit/s, and in one of two runs when a link fell from full speed to 1 Mbit/s.

**Tests.** `test_stock_client_with_keepalive_completes_a_slow_upload`, `test_ping_overtakes_a_large_response`,
`SessionWindowTest.WindowOfASlowLinkHoldsLessThanOneSecondOfData`.
