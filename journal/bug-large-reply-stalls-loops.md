# One large reply stalled a router's other queries

Found by a tester of the query path. A query with k = 10,000 and 16 attributes of 256 bytes has a reply of 41 MB. Ordinary
queries on that router waited 450 to 980 ms on a loaded machine, and at most 31 ms on another router.

**Cause.** The reply was one frame, which the event loops of the node and the router each copied several times in one
turn. The bulk window bounds the number of queries, and not the size of one.

**Fix.** The replies of a bulk query share a limit of 2 MiB of values. A node above its share sends only each hit's string
id, first attribute and shard. The router selects the hits, fetches their values in parts of at most 2 MiB from the same
manifest, and appends each part to the response. If a partial answer loses a shard meanwhile, it selects its hits again.

Beside a stream of such queries, the p99 of ordinary ones fell from 197 and 331 ms to 21 and 47 ms (a server, and a router
with a node; single runs on 18 shared cores, at load averages of 140 and 90).

**Cost.** Such a query takes up to 20 more round trips. The first reply can still have 5 MB, with string ids and a first
attribute of 256 bytes each.

**Tests.** `test_large_attributes_are_fetched_in_parts`, `test_fetched_attributes_belong_to_their_hits` and
`test_node_dies_while_attributes_are_fetched`.
