# The warm gate

## Problem

A replica must get no client query while it is cold, and a cold plateau is stable, so convergence
alone is no gate. The design proposed to replay sample queries until their cost per row is within
1.2x of the serving version. A false rejection is as bad as a false pass: it blocks every rollout.

## What cold really costs

`experiments/cold_cost` searches 12 fresh `ivf` segments; the table is in
[the rollout benchmark](measurements-0.2.0.md). The first 16 queries cost 1.3x their warm cost
in huge pages, 1.6x in small pages, 20x when the file is mapped from the page cache, and 700x when it
is mapped from disk.

Reading the file into anonymous memory, which the checksum needs anyway, removes nearly all of the
cold cost. What remains is the processor's caches, for a few queries. The gate exists for the cases
that loading cannot rule out, such as memory that was swapped out, and is tested with an injected
slowdown that it is not told about.

## Options

**Sample queries against the serving version.** The node logs this ratio for each replica that it
admits. At 45M items and 80,000 QPS, with no fault injected, 86 warm replicas had a ratio between 0.69
and 3.45, with a median of 1.73, and 58 were above 1.2. Many belonged to the very same version as
their reference. The likely cause is that live traffic keeps the reference's popular cells in the
caches, which no warm-up can do for the candidate. Other data or another recall target would shift
the ratio further, and for good. As the only condition, this would have held back two thirds of those
replicas. We had guessed that only versions with different data would fail it.

**Convergence.** It passes a 5x plateau after 8 rounds.

**A reference scan.** The same serial hash runs over 128 KiB of the replica, in random windows, and
over a warm buffer. The work is identical whatever the index type, dimension or size, so 1.2x means
something. Warm replicas measure 1.02x (median of 144 at a load average of 115; 1.10x at the 90th
percentile), and replicas with the injected 5x slowdown 5.1x to 5.2x. It detects page faults and
whatever slows all work on the replica. It does not detect small pages, which cost the search little
(about 10%), and it says nothing about the caches.

**Chosen at first:** the reference scan must pass, and the sample queries must either match the serving
replica or have stopped getting cheaper. Whether a warm version is too expensive is decided by the
capacity gate.

## What failed on the way

- The first scan hashed two bytes a step and prefetched one window ahead. Warm replicas measured 1.03x
  to 1.15x. With one byte a step they still reached 1.13x to 1.20x at full size and peak load, too
  close to the limit, so all windows are now prefetched before the clock starts. A prefetch does not
  fault, so faults still count.
- The ratio is the candidate's median over the reference's *minimum*. A cold replica is measured
  thousands of times in two minutes, and with medians on both sides one burst of interference on the
  reference would pass it.
- The capacity gate rejected a version of equal cost at "1.6x the active version". The cost was the
  mean over replicas, each measured when it was loaded, together with however many siblings were
  resident then. The first ones carried a sub-query's whole fixed cost alone, and the two versions were
  measured at different times on a noisy host. Now all versions on a node are measured again together,
  interleaved, on the same number of segments, and the minimum of three batches counts.
- One later run at 15,500 QPS was still rejected, and its reason was not recorded. If it was the
  capacity gate, the likely bias is the one above: live traffic keeps the serving version in the caches.
  The three batches now repeat the same queries, so that both versions are measured from the caches.
  One rollout after that change (1M items, 22,800 QPS after a capacity search) was accepted with no
  failed query. It does not prove the cause, because the data and the machine differed.
- The controller had two faults of its own, which a model test reproduced. It divided the median cost of the
  new version, at first that of one or two canary nodes, by the median of the active version over all nodes,
  so a slow canary node rejected an equal version. And one report sufficed. Each node's own ratio now counts,
  and a majority must exceed 1.5x: of all nodes, or, once the version could be activated, of those that
  measured it. The price is that an expensive version is rejected after the second wave, not the canary.

## Measuring what clients search

At 45M items the capacity gate still rejected an ordinary version at 1.6x. It timed up to 12 single segments with their own
lists, while clients search merged lists. The warm gate's search condition had the same flaw, and decided nothing: it
passed any stable cost after 16 rounds.

The warm gate now keeps only the reference scan. Once no replica of a version is loading or awaiting its merge, the node
times 64 sample sub-queries on the published catalog, through the call that serves routers, alternately query by query with
the active version. Passes repeat until the times stop falling, and each query counts with its shortest time. The last
replicas of a staged version are reported warm only afterwards, so a controller of any release has the figure in time.

The hard part is that a node holds unequal parts of the two versions, such as 19 and 48 shards. On six whole-catalog servers
with 500,000 easy items at 1.4x memory, `a` and `b` are two seeds of the generator, and `b` does scan 1.25 times the rows of
`a`. The geometric mean of both directions is thus a method's bias.

| Comparison | `b` over `a` | `a` over `b` | Bias | Outcome |
|---|---|---|---|---|
| The same 19 shards of both | 0.35 | 0.42 | 0.38 | A part of a merged group is searched by slower lists. A version of 2.6 times the cost passed. |
| Time per shard | | | About 1.6 | Not run as a gate: 19 shards take 120 us and 48 take 190, because of the fixed cost. |
| Scanned rows per share, kept between the two bounds that the times give | 1.36 | 0.89 | 1.10 | A smaller part is asked for more than its share of the hits. |
| The same, with the share to the power of 0.8 (chosen) | 1.12 | 0.70 | 0.88 | |

With equal parts both bounds are the ratio of the times. With unequal parts, a version that is slower per row passes until
its part alone takes 1.5 times as long as the active version's larger part.

The second condition, that the peak would need over 90% of the threads, counted index time only. It now adds what else the
threads did at the peak.

`scripts/benchmarks/gate_trials.py --distribution trained --items 300000 --servers 4 --replicas 4 --qps 400 --trials 10` ran
twice per row, all four at once, on 32 cores at a load average of 96 to 445. The costlier version has recall 0.995.

| Memory, slowdown | Equal versions accepted | Median ratio of a rollout | All ratios | Costlier version |
|---|---|---|---|---|
| 2.2x, 16x: no version could carry the peak | 20 of 20 | 1.01 to 1.11 | 0.97 to 1.33 | Rejected twice, at 1.8x and 3.3x |
| 1.5x, none | 20 of 20 | 0.95 to 1.02 | 0.91 to 1.36 | Measured at 2.2x, and accepted twice, because the peak fits |

The second row shows only the ratios. With a slowdown and less than twice the memory, the planner refuses a rollout before
the gate sees it. What remains:

- The highest ratios are probably those of a node with a single shard of the new version, here of 6,000 rows.
- A run at a load average of 300 exhausted the machine's memory. Two nodes whose merge failed measured an equal version at
  5.3x, which is what their clients would have got. They were a minority, and measured 1.0x after the merge.
- The fixed cost of a sub-query is the intercept of the times for one shard and for all. It matched `capacity` on 500,000
  easy items (about the whole cost), and gave 20 to 33 us against 13 on 1M `trained` ones. Where one shard's search scans the
  codes of its whole group, as at 45M items, it is too high by that group's cost, and plans are pessimistic about fan-out.

The power of 0.8 did not hold on easy data with the single `ivf` engine. A third of an equal version read as 1.36 times the active one
at 45M items, and 1.6 to 1.8 times at 120,000, where the gate rejected it at 70% load. Those figures imply powers of 0.47 and 0.2. It is
now 0.4. By calculation, an equal version then reads as at most 1.25, and on trained data a third must cost 2.2 times as much to reach
the limit of 1.5. On 200,000 `trained` items, with 2.2 times the memory, 20 of 20 equal versions were accepted, and the costlier
version was rejected twice, but at only 1.5 and 1.6, with 2.7 times the scanned rows. On 500,000 `easy` items, two spaces got different kinds of index, whose costs differed by 1.44 in both
directions; the gate rejected the costlier one in one of four trials. The builder now needs a gain of 10% to choose a prior.

The fixed cost now comes from the first merged group instead of one shard. A node with a single group times half of it, which still overstates it.

## Result

With new replicas 5x slower for 2 minutes at 60% of capacity, the gate held activation for 277 s (two
waves) and no query failed in three runs. Without it, p99 rose from 3.3 ms to 314 ms and 498 queries
failed (one run). The worst window with the gate was 3.3x to 6.3x steady, which misses the target of
1.25x; 49 to 54 of 57 windows met it. Before loads ran at idle priority, one run gave 5.8x and 50 of 56.

The worst windows are in the first 20 s, when the four clusters that shared the machine all loaded their
first wave. Single slow windows of up to 9 ms also occur while replicas only warm; they were not traced.
