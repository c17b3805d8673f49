# What the interfaces and the blocklist cost

`scripts/benchmarks/time_interfaces.py` and `measure_feature_cost.py` showed two large gaps. All figures come
from a machine at a load average of 35 to 220; shares of CPU time from `perf` repeat much better than times.

## JSON

A batch of 1,000 queries took 597 ms over HTTP and 128 ms over gRPC, and 100,000 excluded ids 48 ms and 7 ms.
Protobuf 3.21 converts JSON through a generic stream of events, and the answer was printed on the router's event
loop, where it also delayed gRPC queries.

| CPU time, median of 3 (`search_json_benchmark`) | protobuf | `net/search_json` |
|---|---|---|
| Print 300 hits | 363 µs | 32 µs |
| Parse a request with 128 values | 77 µs | 34 µs |

The printer is two `fmt` calls. The parser is a SAX handler of nlohmann-json that accepts only the usual
spellings and hands anything else to protobuf, so the accepted values and the error messages stay protobuf's. A
test compares the two on every single-character edit of a request. A DOM parser was not tried: it has no limit
on nesting.

Afterwards the batch took 250 ms against 171 ms, and the excluded ids 20 ms against 5 ms. The first version
gained nothing on the excluded ids, because protobuf's own clients write `excludeIds` and it knew only
`exclude_ids`.

The fallback to protobuf was a mistake. The handler had come to move ids and bounds to other fields, and protobuf did not,
so `"k": "10"` turned the id `"007"` into 7. Teaching the handler the remaining spellings and its own errors removed the
second parser. What only protobuf accepted is not JSON or is ambiguous: trailing commas, single quotes, repeated keys and
`null` in an array.

The CLI's floor of about 45 ms of CPU time is 56% dynamic loader and 36% kernel. It was left alone.

## The blocklist

With a million blocked ids, of which 4,800 were in the catalog of 480,000:

| Design | Node: lookups | Node: early loads of ids | Router |
|---|---|---|---|
| Binary search, 32 ids at a time; the router checks every hit in a hash set | 18.3% | 2.8% | 3.9% |
| The router skips replies that carry the fingerprint of its table's blocklist | 18.3% | 2.8% | 0.1% |
| Bloom filter in ordinary memory, then binary search | 11.5% | 3.1% | |
| `absl::flat_hash_set` | 7.5% | 2.8% | |
| The same with prefetching | 6.2% | 3.5% | |
| The same, after rescoring | 8.6 to 9.2% | none | |
| Bloom filter in one huge page, then the hash set (chosen) | 3.4% | none | |

Wrong guesses:

- The first benchmark put all catalog ids at the start of the sorted list. Binary search then stayed in cache and
  took 3.8%, and the Bloom filter looked like a loss (6.7%). With ids spread over the range it took 18.3%.
- Looking up after rescoring moved the cost more than it reduced it, since every rescored candidate is still
  looked up.
- The Bloom filter lost to the library's hash set at first. The 2% of ids that pass it each paid a serial binary
  search, and its 2 MB were in 4 KiB pages. Both were changed at once, so their separate gains are unknown.

### Meeting the 3% budget

The design above still cost the service +10.3% (+9.7% to +13.4%) at 4.8M items. Six clusters under one load had
measured it with a noise of ±14%; pairs of fresh clusters, at five times the rate, brought that to about ±1%.
Much of the cost was 30% more rescored candidates, sized as if every blocked id were in the catalog.

Microseconds added to a search of about 70 (`ivf_benchmark --blocked-rows 48000`), and the service's change:

| Design | First 1,000 queries after a change | Warm | Service |
|---|---|---|---|
| The design above (runs not interleaved) | about 19 | about 19 | +10.3% |
| Select 30% spares, look their ids up, and rescore only the needed ones | | 17 to 20 | |
| The same without any lookup, as a bound | | 2.4 to 3.5 | |
| The same with a bitmap per segment, filled on demand, 32 rows at a time | 77 to 92 | 5.0 to 5.8 | |
| A state per row, filled on demand; 3% spares, and a second scan if they run out | 15 | 3.9 to 4.7 | +3.0% (+1.0% to +4.1%) |
| The same, prefetching the rows to rescore before the lookups | 15 to 17 | 4.8 to 5.1 | |
| A state per row, one loop less | | 3.1 to 4.8 (two sub-queries) | |
| The same, in shared huge pages (chosen) | 14 to 16 | 3.2 to 3.8; 2.1 to 3.0 with two sub-queries | +2.2% (+1.6% to +3.0%) |

Each word of the cache carries the serial number of its list, so nothing is rebuilt or invalidated, and a new list
applies as soon as it is loaded. A bitmap built in the background would also remove the cold period, at the price of a
pass over all rows for each change. It was not built.

Four more runs of the chosen design gave +1.5% (+1.4% to +2.3%). With 2.2% of the items blocked it misses the
budget, at +3.4% (+3.3% to +3.5%), and some searches scan twice. With 4% spares that case gave +2.5%, +2.9%, and,
in two runs that shed queries on an overloaded machine, +7.0% and +8.6%. That decides nothing, so the spares stay.

Wrong guess: that filling 32 rows at once would be cheap, because their ids are adjacent. It doubled the search
after each change.

### Recall when much is blocked

A new test of evenly blocked ids failed at 0.937. The router's plan had been kept until exclusions removed 23% of
the best rows, but its recall falls before that. Mean recall on the test catalog (`dot`, k = 100, 300 queries):

| Blocked | 0 | 5% | 10% | 14% | 20% | 33% |
|---|---|---|---|---|---|---|
| Plan kept up to 23% | 0.965 | 0.959 | 0.953 | 0.947 | 0.939 | 0.984 |
| Up to about 9%, then a filtered scan | 0.965 | 0.960 | 0.972 | 0.982 | 0.985 | 0.987 |
| Up to about 9%, then a plan for 1.4 k in the node (chosen) | | | 0.973 | 0.984 | 0.983 | 0.987 |

With 1M of 4.8M items blocked, the first design added about 320 µs to a search, at recall 0.958. The second added
670 to 860 µs, and the service shed queries at 2,000 QPS. The third adds 180 to 193 µs, at recall 0.965. To
remove that cost, nodes would have to report the blocked share, so that the router plans once for a higher k.

## Broad filters

A filtered search built a bitmap of all rows in several passes, cleared the bits of scanned rows with a branch per
list, and built its hit model twice. Now it reads a single tag's stored bitmap in place, counts the scanned bands per
cell, tests the bits without branches, and keeps the model. These were changed together. Sorted tags are found by
a galloping search. Recall is unchanged.

| Filter | Before | After |
|---|---|---|
| Random 50%, µs of search at 4.8M (unfiltered: 62 before, 78 after) | 1,093 (1,013 to 1,107) | 636 (561 to 692) |
| Correlated 50% | 1,107 (1,084 to 1,131) | 706 (691 to 716) |
| Random 10% | 1,735 (1,620 to 2,099) | 1,508 (1,499 to 1,508) |
| Correlated 10% | 2,652 (2,626 to 2,672) | 2,837 (2,810 to 2,839) |
| One tag, ms per gRPC call at 480,000 (unfiltered: 0.79 before, 0.77 after) | 2.7 | 1.8 |
| Any of 500 tags | 9.1 | 3.5 |

The two columns ran at different loads of the machine, so the rows of 10% show no clear change. A third or more of
the remaining time goes to looking up lists, and about a quarter to planning, which each node repeats.

Sharing the reads of an `ivf` search within a batch was not tried.
