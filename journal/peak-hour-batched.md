# The peak hour with the batched search

## The question for separate machines

The [batched search](ivf-search.md) gets cheaper as more queries share a scan, so its cost at the peak exists only at the peak: 27,000
sub-queries a second on each node, 80,000 on the partner of a dead one. One machine of 32 cores cannot offer that to 24 nodes of 8 cores.
A scaled-down run there (2.4M generated items, 12 servers of one thread, 3,000 QPS, 500 changes a second) passed every criterion of
correctness, memory and time. It missed those of latency and failures, on a machine with a load average above 100. That kernel has no
`netem`, so network namespaces could not have the measured delay either.

1. What do a query and each phase of the rollout cost on 24 servers of 8 cores, at 80,000 QPS on 45M generated items?
2. Which phase misses 30 ms, and whose delay is it?
3. After the first three runs: does the wave that evicts replicas still shed queries, and does the cheaper case T1a pass, on easy items and
   96 cores?

T1 allows 192 cores, and no smaller cluster gives a node both its share of the catalog and its rate.
