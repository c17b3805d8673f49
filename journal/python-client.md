# The Python client

## One implementation for blocking and asyncio callers

Failover, hedging, epochs and the admin retries are generators that yield "start this call and wait this long".
Two drivers of under 100 lines run them. `ParamSpec` turns each generator into a typed method, so signatures
and docstrings exist once. The hedging tests run the same generator on a simulated clock.

Not built: an asyncio core with a blocking wrapper, which needs an event loop on a background thread and runs
callers' encoders there.

## Cost per call

Client CPU time for a 128-dimension query with 300 results, median of 7 alternating rounds of 300 calls, at a
load average of 42 on 32 shared cores:

| Variant | grpcio 1.51 | grpcio 1.78 |
|---|---|---|
| Blocking call with prepared bytes, response not parsed (the floor) | 218 µs | 377 µs |
| The same with generated messages, converted element by element | 387 µs | 463 µs |
| `future()` with prepared bytes | 1,322 µs | 828 µs |
| `Client`, first version | 1,534 µs | 1,299 µs |
| `Client` with an idle stream open on each channel | 405 µs | 650 µs |
| `AsyncClient` | 545 µs | 746 µs |

The guess was that array conversion dominates. It costs 90 to 170 µs. The larger cost was that hedging needs
`future()`, and grpcio starts a polling thread whenever a channel's number of open calls goes from 0 to 1. An
idle `WatchEpoch` stream keeps that thread alive. If grpcio changes this, the stream merely stops helping.

## Arrays

A packed repeated field has the wire format of a `bytes` field. The client derives a second descriptor from
`search.proto` with that substitution, and passes NumPy buffers in and out. `exclude_ids` are varints, which
NumPy encodes when all are padded to one width. Before that, 100,000 excluded ids added 12 ms to a call.

The generated modules come from protoc 3.21 and are committed. They load on protobuf 4.21 and 6.33, and an
install from a git URL needs no compiler.

## A refusal is not final

The first version raised `FAILED_PRECONDITION` at once. The fault suite cut one router off before a rollout; it
kept its old table and refused the new space, which failed queries that the other router could answer. That
code and `NOT_FOUND` are now raised only when no router succeeds.
