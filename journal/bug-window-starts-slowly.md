# Queries timed out while a distant client's flow-control window grew

**Found by** a tester of the router, with a proxy that only delays. At a round trip of 300 ms and 3 MB/s of single queries, 1,504
timed out in a connection's first 2 s. It was a cost of [the small window](bug-stock-clients-stay-on-hung-router.md) that lets a ping
pass on a slow link.

**Cause.** The window follows the data of 250 ms, which with a long round trip is one window, however fast it arrives. nghttp2 also
withheld up to half of the credit.

**Fix.** The router returns credit at a sixteenth of the window. The data of an interval's first 50 ms is extrapolated to the interval,
except for 64 KiB, which a slow link's rate limiter may pass at once. The window can then grow tenfold per round trip. The tester's case
has no timeout, against 1,660 in a run before the fix. The first batch of 1.5 MB takes 1.2 s, against 1.9 s.

**Rejected.** Prompt credit alone left 220 timeouts. Extrapolating all but 16 KiB closed more slow connections.

**Cost.** A WINDOW_UPDATE frame per sixteenth of the window. grpcio 1.78 uploaded with keepalive through token buckets of 0.8 to 5 Mbit/s.
With bursts of up to 64 KB, 28 of 240 uploads failed, against 35 before; with 128 and 256 KB, 15 of 80 in both cases, but now two of them at
5 Mbit/s. Each is one run.

**Open.** The window starts at 64 KiB, so calls whose timeout is only a few round trips can still fail on a new connection. The first
batch of 1.5 MB takes four round trips. No initial window suits both links: the router grants it before it has received any data, and
cannot revoke it. At 3 MB/s and 300 ms a client needs 900 KB, which delays a ping by 9 s at 0.8 Mbit/s. The small window is the lesser
bug, because its failures end within seconds, whereas the large one failed every long upload.

**Tests.** `SessionWindowTest`. Its `NewConnectionAcceptsALargeUploadInOneRoundTrip` is an expected failure.
