# Fan-out and truncation

## Problem

Each node of a query costs packets, setup and a margin of rescored hits. A smaller margin costs second
rounds. `experiments/query_path_designs/run.sh`: 12 nodes, 4.8M items, `ivf`, k=300, 12,000
QPS; medians of three runs on an idle 32-core machine. CPU time is per query.

## Fewest nodes against widest spread

| `--fan-out` | Sub-queries | p50 ms | p99 ms | Router us | Nodes us |
|---|---|---|---|---|---|
| `fewest` (chosen) | 4.2 | 2.92 | 6.74 | 161 | 221 |
| `widest` | 8.7 | 3.04 | 7.37 | 203 | 297 |

The widest spread costs 31% more CPU time and gains no latency at this query cost. It was not measured
for expensive `exact` queries, where it should gain some.

## The margin against second rounds

| Standard deviations | Second rounds | p99 ms | Router us | Nodes us |
|---|---|---|---|---|
| 0 | 99.7% | 15.9 | 203 | 387 |
| 2 | 4.5% | 6.95 | 160 | 217 |
| 3 (chosen) | 0.09% | 5.87 | 161 | 215 |
| 4 | 0 | 5.98 | 160 | 223 |
| All k from every node | 0 | 9.65 | 169 | 340 |

Truncation saves 37% of the nodes' time. The guess that a margin of 2 would save more was wrong: from 2
to 4 the CPU times are within noise, and 3 keeps second rounds out of the 99th percentile. The margin
does not adapt, so shards that are skewed by category need a second round for most queries.
