# 200M items

## The question for separate machines

What fails or slows down when the peak hour's catalog has 200M items: the split build, a node with 25M rows, the rollout at 1.4 times the steady memory,
or the return of an empty node? Three replicas take 213 GB, and two versions in the store 115 GB; one machine has neither. The peak hour's 24 servers are the
fewest with that memory and a margin for the build.

## One run of commit `df941c1b`

`large-catalog.toml` on AMD EPYC virtual machines with AVX-512: generated `trained` items, 48 x 3 replicas, 10,000 QPS, 10,000 changes a second and stragglers.

| Phase | Time | What limited it |
|---|---|---|
| Training on a sample | 44 s | |
| Segments of two versions, on 24 hosts | 267 s. Half of the hosts had written theirs in 201 s, 90% in 213 s and the last in 221 s | Not profiled; the hosts wrote 110 GB to ten store hosts of 2 cores |
| Calibration and publication | About 65 s | |
| A refresh of 25M rows, on one host | About 5 minutes | Transfers: the build reads the old segments and writes the new ones, and in one sample 92% of its host was idle |
| The first activation | 237 s | 154 GB from the store, then 48 s of merging on one thread |
| The refresh's rollout, under load | 193 s | |
| The new space, under load, with a dead host | 381 s | |
| A node that returned empty | 38 s until its first three shards had merged lists | It read them from its peers |

- No answer was wrong, mixed or incomplete, and no change failed. The mean recall of 60 samples was 0.96 to 0.97 by version. Memory peaked at 1.39 times the steady amount.
- **It failed on latency:** the median window's p99 was 156 ms (the bare round trip's: 34), and 3.3% of the queries were shed while 75 cores were idle.
- A query cost 6.4 ms of search, for 2.6 times the work of 45M items. With so few queries per node, a scan was shared by about a dozen.
- One slow host took 34 ms per sub-query for the whole run, against a median of 5, and kept its share of the queries. That led to the choice of replicas by latency.
- One host served without merged lists for part of the first wave, at four times the cost.

T14 asks for ten times this rate on six times the cores. It was not run, nor was a build of 200M items on one machine.
