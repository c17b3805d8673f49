# A blocked item hid its whole group

Found by a tester of the core. While one node's blocklist lagged, `ivf` queries with `group_limit` returned 7 of 10 hits.

**Cause.** The node let the blocked item displace the others of its group. The router removed it, but asked again only
after a truncated reply. The same could happen with a string id that spells a number from 2^63 on: the list holds it as an
integer, which only the router compares with strings.

**Fix.** With a group limit, a reply that has a blocked hit is discarded, and its shards are asked again without that id.
Nodes apply no group limit to string ids whenever the list can block a string.

**Cost.** A further round for such queries, while a node lags.

**Test.** `AsksAgainIfABlockedHitMayHaveDisplacedItsGroup` in `query_runner_test.cc`.
