# Router-to-node transport

## Problem

A query sends 3 to 8 sub-queries, and the search of all 48 shards costs about 65 us at 4.8M rows. The
design started from batched gRPC streams and named frames over Asio as the alternative.

## Options

`experiments/transport` sends the same `RequestFrame` (128 floats, a 300-byte plan, 12 shards) and
`ReplyFrame` (100 hits) over loopback, one round trip at a time. The figures are the CPU time of both
ends per round trip, in microseconds: the median of 5 interleaved runs on an idle 32-vCPU AMD EPYC
virtual machine. The coefficient of variation was 4 to 11%.

| Sub-queries per frame | Asio frames | gRPC stream, a thread per stream | gRPC stream, callback API |
|---|---|---|---|
| 1 | 99 | 282 | 287 |
| 4 | 108 | 337 | 336 |
| 32 | 134 | 402 | 425 |
| Round-trip time at 1 | 119 | 249 | 227 |

Frames cost a third at every batch size. One more sub-query in a frame costs about 1 us, against 4 us
with gRPC. Frames also keep gRPC out of the query path, which can therefore run under
ThreadSanitizer.

## Wrong guesses

- The design's prototype had measured 22 us for a frame and 41 to 60 us for a stream message, and
  concluded that batching matters more than the transport. Batching does matter more (99 us against
  4 us per sub-query), but the transport's factor of 3 applies on top of it.
- We expected a busy machine to inflate the figures. It deflates them: at a load average of 81 a
  single run gave 22 to 45 us for frames and 125 to 480 us for gRPC. The likely cause is that a busy
  virtual CPU need not be woken through the hypervisor. The number of wake-ups, and not the number of
  bytes or system calls, is therefore what the [node's threading](node-threading.md) minimizes.

## Decisions inside the transport

- A connection belongs to one thread and has no lock. What is sent in one turn of the loop, or during
  a write, leaves in one system call.
- TCP keepalive cannot detect a paused process, whose kernel still acknowledges. The connecting side
  sends an empty frame when it has heard nothing, and silence is counted in timer ticks and not in
  elapsed time. Otherwise a process that was paused itself would close all its connections when it
  resumes, before it reads what is waiting on them.
- The read buffer doubles only when received bytes have filled it, so a header that announces 64 MiB
  allocates nothing. That is not enough by itself: two bytes on the wire parse into a whole `SubQuery`,
  so the node counts the fields of a large frame before it parses it.
