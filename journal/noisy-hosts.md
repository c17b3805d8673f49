# The tail on noisy hosts

## Problem

On 24 servers at 25,000 and 35,000 QPS, 15% and 26% of the queries took over 30 ms with half of the cores idle. The slowest 1% waited 15 to
26 ms for their hedge. A temporary patch logged 1.1M frames with their node, latency, queue and search time:

| ms, at 25,000 QPS | p50 | p90 | p97 | p99 |
|---|---|---|---|---|
| A frame's round trip | 2.9 | 7.3 | 12.7 | 20 |
| Its queue; its search | 0.1; 2.3 | 0.3; 3.5 | 0.5; 5.7 | 0.8; 8.6 |

- **Stalls belong to a host, and last for seconds.** In windows of 250 ms, the median host had 3% of its frames above 12 ms, and a tenth of the
  hosts over 27%. The autocorrelation after 1 s is 0.7.
- **Such hosts kept most of their share,** about 280 frames per window against 400. Unequal cuts and [the log's pin](log-pinning.md#waiting-for-all-replicas) left little choice.
- **A thread's own moving average predicts as well as anything.** Choosing the best of three by it would leave 2.0% of the frames slow, of 6.6%.
  The mean over all routers gives 2.1%, and the node's own search time 2.4%. So nodes do not share estimates.
- Wrong guess: that TCP's pacing delays a frame that follows another. Round trips were shortest after gaps of 0.5 to 8 ms.

## The model

`experiments/scatter_model` now has such hosts, 48 engines, the clients' choice of routers, cancellations, and the layout of a rollout. It has no packet costs
and no client hedges. One run takes 20 s, so about 80 settings were first compared in a throwaway model without the engine. All figures below are simulated.

| Scenario | Round trip's p99 | Before: p99 ms, above 30 ms | After |
|---|---|---|---|
| quiet | 8 | 22.0, 0.11% | 20.6, 0.04% |
| usual | 11 | 25.8, 0.49% | 24.4, 0.35% |
| noisy | 22 | 37.6, 2.5% | 34.7, 1.8% |
| busy | 11 | 35.1, 2.0% | 30.2, 1.0% |
| dead host | 11 | 26.0, 0.50% | 24.1, 0.35% |
| rollout | 11 | 32.8, 1.7% | 29.7, 0.96% |
| rollout, busy | 9 | 42.4, 5.6% | 37.0, 2.2% |
| rollout, dead host | 11 | 30.4, 1.1% | 27.4, 0.63% |
| unequal cuts | 11 | 29.6, 0.93% | 26.8, 0.52% |

"Before" ran while the model still ignored cancellations, which overstates the gain in the busy scenarios. Hedges rose from 5% to 9% of the sub-queries.

## What changed, and each rule removed in turn

Percent above 30 ms in `noisy` and `rollout, busy`, from 1.79 and 3.12; two seeds. The last column is from `experiments/replica_choice` or the unit tests.

| Rule removed | Late | Elsewhere | Outcome |
|---|---|---|---|
| Cancelling the loser (it used to wait up to 10 ms for a frame to join) | 2.08, 4.16 | | Now at once |
| The client's memory of 1 s, for 0.1 | 2.15, 3.23 | | New |
| A random first shard in the cover | 1.81, 4.40 | | New: a whole host else competed only with the smaller part |
| Covers that prefer one zone, where cuts are nested | 1.79, **2.24** | | Deleted there |
| A second hedge after 60% of the delay | 1.81, 3.33 | | New |
| Waiting for the target's time | 1.79, 3.24 | Hot shard: 36% answered | Kept |
| A longer delay as the budget runs out | 1.82, 3.50 | Noise: p99 22 to 37 ms | Kept |
| A cancelled frame as a sample | 2.10, 5.12 | Slow node: 17 to 51 ms | Kept |
| Early hedges after the siblings | 1.78, 3.14 | None among 144 nodes; a unit test fails | Kept for that test: a delay that an earlier slow period raised |
| At most four copies | Not run | None | Kept as a bound: hedges of one sub-query would otherwise never end |

The delay used to include twice the **late node's own** time, and so was longest for the hosts that needed a hedge most. It now uses the mean of all nodes: 1.25 times
the search, 3 times the queue, and the 85th percentile of the round trips. Two rules that protected a slow source are deleted. In the throwaway model, this alone
took `noisy` from 1.75% to 1.43% and `busy` from 1.20% to **1.65%**. The remedy for `busy` is a faster average of the target's time, which gave 1.08% with all changes.

## After the next runs on machines

- **In a rollout, the whole hosts were saturated at 24 to 39 ms while their mirrors took 4 to 23.** A scan's latency is flat until it saturates, and a whole host won
  until it was 1.5 or 3 times slower. A node's cost now follows its work, a quarter fixed and the rest by shards. `rollout, busy` went from 37.0 ms and 2.2% to 32.5 and 1.4%, with
  11.6 sub-queries instead of 10.7. Cuts that cross, as after a repair, still prefer the fewest nodes.
- **A longer revolution delayed hedges twice over,** because they waited for 2.5 times the target's time. They now wait for 1.5 times the usual search and 3 times the target's excess.
  With searches of 5.5 ms, `usual` went from 2.7% to 1.3%. With 2.3 ms it is 0.34% either way, and its p99 is 7 ms lower: a hedged query pays for two searches.

## What did not help

- **A load in each reply, as a factor of the score:** 2.2% to 3.5% in `busy`. All 48 threads react to the same news, late. As a condition for hedges it gained
  0.9% against 1.1%, which did not justify a field.
- A random choice in proportion to a power of the score, more jitter, a longer memory in the router, and separate estimates of the network and the node: none beyond the noise.
- The 70th percentile: half as many hedges again for 0.1 points.

## What remains

In `noisy`, 45% of the late queries lost over 12 ms between the client and its router, where only the client can hedge, and its hedge comes too late for 30 ms.
In `busy`, 70% fall in the burst.
