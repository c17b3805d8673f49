# Several vectors, value filters and `GetItems`

Recommenders query with one vector per interest, filter by seller, and need to see what is stored for an item. All figures are from a
machine with 2 to 7 runnable threads per core, where one case varied by a factor of 5 or more between rounds. They show large effects only.
*Index* figures are the lowest of 5 to 12 interleaved rounds of `ivf_benchmark generated-trained --float16 --shards 12 --total-items 45000000
--loaded-shards 6 --filters --vectors 4 --batch 64`: one node of eight, k = 300. *Cluster* figures are the cases of `time_catalog.py` on 1.5M
`trained` rows with string ids: the CPU time of 4 servers, as the range of 4 rounds.

## Several vectors

| Option | Outcome |
|---|---|
| The router runs a query per vector at one position, and merges them | Exact for `exact`, also with a group limit, because an item of the answer is in the group-limited answer of its best vector. With `ivf`, that vector's search may miss an item which another finds, and its score is then not the maximum. Not built |
| A node searches the vectors one after the other, each above the hits so far | Less work, but a revolution of the scan per vector. Not built |
| **A node runs one search per vector side by side, and rescores the merged hits with all vectors** | One sub-query, one filter and one group limit. A plain query pays one null pointer test per step |

The first version left the planning to the nodes. Once routers planned plain queries, four vectors took 5 to 7 times one query's index time.
The router now plans each vector, and checks the merged hits once: every plan must reach down to the last hit, and the sum of the
predictions must explain the scores. That needs no record of which vector found a hit. If one vector cannot be planned, none is.

| Cluster CPU time, in µs | One query in a batch of 16 | A batch of 4 queries | 4 vectors | 8 vectors |
|---|---|---|---|---|
| | 453 to 781 | 2,625 to 5,125 | 1,938 to 4,125 | 3,750 to 5,875 |

The last three have 16 vectors in flight. The index work is that of four queries (385,000 rows against 98,000), so the gain is only the
messages. Each vector is planned for all k hits, because similar vectors have the same hits. Planning distant vectors for fewer is untried.

## `GetItems`

A call becomes a `SearchRequest` that has no values, and runs as a lookup. It thereby gets the choice of a version, the log position,
admission, hedging and failover of a search. Every node gets all ids, because a router does not know assigned shards. A node tries only an
id's hashed shard, unless a segment holds displaced rows.

- Items without a vector were kept only in the writer's newest state, which would mix two positions in one answer. They now have a first
  and a last generation, like changed values.
- Tags are stored by tag, so reading a row's tags visits every tag of its segment. That happens once for all requested rows, and on a
  search thread instead of the event loop. With 100,000 tags in a shard of 1M rows, 1, 10 and 100 items took 3, 17 and 32 ms with a binary
  search per tag and row, and take 3, 3 and 4 ms with a bitmap of the requested rows.
- Nodes send encoded items, and the router's event loop only copies them.

| Milliseconds per call, on 2 cores | gRPC | HTTP | Python | CLI, with the C++ client |
|---|---|---|---|---|
| A plain search | 1.2 | 1.6 | 2.0 | 64 |
| 1 item | 0.6 | 1.1 | 0.7 | 43 |
| 100 items | 1.5 | 3.3 | 5.3 | 63 |
| 1,000 items | 10 | 19 | 28 | 88 |
| 4 vectors | 2.9 | 3.4 | 3.8 | 65 |
| 8 vectors, k = 10,000 | 57 | 62 | 69 | 117 |
| 1 value | 1.0 | 1.1 | 1.4 | 49 |
| 10,000 values | 27 | 24 | 29 | 80 |
| 10,000 values after the fix, with a plain search at 1.7 | 14 | 15 | 30 | 87 |

The worst gap was the long list of values. Each sub-query carried it twice, and each node sorted it and searched the whole dictionary twice
per value. Python spends the rest on one message per value.

## Filters

| Change | Case | Before | After |
|---|---|---|---|
| A group limit's first pass is an ordinary query, and nodes limit groups from the second on | 3 per seller, cluster | 1,453 to 1,625 | 422 to 516 |
| | 3 per brand, which follows the vectors | 9,375 to 11,594 | 5,813 to 6,437 |
| | A tag, a range and 3 per seller | 1,656 to 2,375 | 1,000 to 1,141 |
| | A plain query in the same runs, which also gained the router's plan | 438 to 641 | 344 to 531 |
| One scratch bitmap for all queries, posting lists for few values, and no branch per empty word | 1 seller, 0.01% pass, index | 218 to 429 | 148 |
| No plan or probe where scoring the passing rows is certain to be cheaper | The same | 148 | 114 |
| A bitmap of rows for many values with few rows | 100 sellers, 0.3% pass | 1,117 to 1,444 | 661 to 690 |
| A scalar lookup of the codes, with prefetches | 100 sellers, 17% pass | 661 to 747 | 422 |

The first scalar loop took 1,654 µs, more than the compiler's gather. It built each mask from the last row to the first, and the processor
did not prefetch that order.

The target is 2 times a plain query where 10% or more pass, and 4 times below. Against 91 to 123 µs for a plain query, the last run had:

| Passing rows | 50% | 10% | 1% | 0.1% or fewer |
|---|---|---|---|---|
| A random tag | 242 | 311 | 262 | 289 |
| A correlated tag | | 293 | | |
| A range | 286 | 317 | 357 | |
| Values | | 422 (17%), 368 (6%) | 690 (0.3%) | 114 |

A tag, a range and a group limit took 420. **Filters that pass 10% or more miss the target,** at 2 to 3.5 times, and so do many rare values.
An earlier run had 8 times for correlated tags of 1% and 3%, and 15 times for tags of the rows that sample queries score lowest.
The rest is in the plan and the scan. None of this is tried:

- Each node plans and probes a filtered query, for 55 µs against 6. The router could plan it if it knew the passing fraction.
- Filters are not calibrated. They scan twice the rows at 50%, and reach a recall of 0.98 where 0.95 is asked.
- The planner assumes one passing fraction for all lists. A frequent tag's passing rows per list could be counted once per merge, and
  replace the lists' sizes.
- A range reads 4 bytes for each scanned row, about 70 µs at 10%. Testing only the coarse matches would read less for a broad range.
