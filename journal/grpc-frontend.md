# The router's gRPC server

## Problem

An `ivf` search of 4.8M items takes about as long as the gRPC library needs for one unary call. The
library also runs its own threads, so each call crosses to an event loop and back.

## Options

`scripts/benchmarks/tail_latency.py frontends`: the whole router's CPU time per query, including
planning; medians of three runs on an idle 32-core machine.

| QPS | Library: router us, p50 ms | nghttp2: router us, p50 ms |
|---|---|---|
| 200 | 930, 1.40 | 624, 1.14 |
| 12,000 | 332, 3.67 | 164, 2.89 |
| 36,000 (saturated) | 181, 40.8 | 110, 39.6 |

nghttp2 on the event loops halves the router's cost, and is chosen. The library's server, with one
completion queue per thread, is in `experiments/grpc_library`.

## What it costs

- Message framing, timeouts, decompression, health checking and reflection are this project's code.
- One connection is served by one thread.
- nghttp2 by default closes a connection that resets over 33 streams a second, as a hedging client
  does. The limit is raised.
- The gRPC C library sends RST_STREAM for a call that is cancelled before its headers are written.
  nghttp2 treats that as a protocol error: 57 of 1,000 other calls on such a channel failed. The first
  tests missed it, because they reset only open streams. `FrameFilter` removes those frames.
- Protobuf's gzip stream accepts truncated input, so zlib is called directly.

## A router that is not ready

With `pick_first`, a stock client retries on the same connection, and after a GOAWAY it reconnects to its first address.
`round_robin` gives up the local router, and client-side health checks do not apply to `pick_first`. Listening only when
ready would replace `NOT_SERVING` and the error's cause by a refused connection. So the first search that finds the router
not ready drains its connections, and it closes new ones for a second. The C, Go and Node.js libraries then move on
within the retries of the same call.
