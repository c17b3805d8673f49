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

The whole cost is still above the 3% budget, because an ivf search also rescores spare candidates, and sizes
them as if every blocked id were in the catalog. Not built: a bitmap of blocked rows per replica. It would remove
the lookups and give the true blocked share, but nodes would rebuild it in the background for every change of
the list.
