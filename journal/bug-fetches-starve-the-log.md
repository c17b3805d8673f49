# A rollout's fetches stalled writes and takedowns

Found in a run at full size: writes stalled twice for up to 12 s, and a takedown failed.

**Cause.** Each node reads up to 16 ranges from the store at once. A saturated store gives each connection an equal share,
so a log entry got one part in hundreds.

**Fix.** The leader's confirmations say whether an append has taken over 150 ms. They reach every node through the
followers' tree, and a node then stops reading its responses. It does so for at most 6 s in 8, because the store may be slow
without it. A rollout without concurrent writes keeps the whole bandwidth.

Two signals without a new field were rejected. The delay of arriving entries shows a stall only after its end, and a
probe read from each node adds as many connections as there are nodes.

**Numbers.** Six servers fetch 150 MB through a proxy of 8 MB/s, beside writes of 3 MB that take 0.9 s alone. One run each,
on a busy machine:

| | Slowest write, s | Rollout, s |
|---|---|---|
| Before, with receive buffers of up to 32 MiB | 24.2 | 45 |
| Pauses of 30 ms in every 40, once the first 8 s are used; the same buffers | 11.6 | 42 |
| Before, with receive buffers of 128 KiB | 11.9 | 34 |
| Pauses of 6 s in every 8; the same buffers | 2.9 | 41 |

A paused connection keeps receiving until its socket's buffer is full, and empties that in any break. So breaks must be
rare, and a store that is slow in relation to the buffers gains less. The smaller buffers scale them with the proxy's rate.
The fix was not measured at full size.

**Cost.** Under a steady stream on a saturated store, fetches take up to four times as long.

**Tests.** `test_fetches_of_a_rollout_yield_to_a_delayed_append`, `StagingPacerTest`.
