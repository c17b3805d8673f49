# The warm gate

## Problem

A replica must get no client query while it is cold, and a cold plateau is stable, so convergence
alone is no gate. The design proposed to replay sample queries until their cost per row is within
1.2x of the serving version. A false rejection is as bad as a false pass: it blocks every rollout.

## What cold really costs

`experiments/cold_cost` searches 12 fresh `ivf` segments; the table is in
[the rollout benchmark](../docs/benchmarks/rollout.md). The first 16 queries cost 1.3x their warm cost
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

**Chosen:** the reference scan must pass, and the sample queries must either match the serving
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

## Result

With new replicas 5x slower for 2 minutes at 60% of capacity, the gate held activation for 277 s (two
waves) and no query failed in three runs. Without it, p99 rose from 3.3 ms to 314 ms and 498 queries
failed (one run). The worst window with the gate was 3.3x to 6.3x steady, which misses the target of
1.25x; 49 to 54 of 57 windows met it. Before loads ran at idle priority, one run gave 5.8x and 50 of 56.

The worst windows are in the first 20 s, when the four clusters that shared the machine all loaded their
first wave. Single slow windows of up to 9 ms also occur while replicas only warm; they were not traced.
