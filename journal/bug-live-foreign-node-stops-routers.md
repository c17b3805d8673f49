# A healthy node of another cluster at a dead node's address stopped routers

**Found by** a tester of recorded histories, by reading. A router that restarted or was idle then failed every query.

**Cause.** Frames had a table number but no cluster identity, and the router waited for a table that it can never adopt.

**Fix.** Frames carry a hash of the identity. A router treats a node of another cluster as down, and a node ignores the table number of
such a router. A process of 0.2.0 sends no hash, and had the same effect. Its table number is now ignored while the
router's table lists that node as missing, and another one as live that is not down. Without that last condition, a tester
of recovery saw a router without etcd ignore the only node that ran.

**Cost.** About 10 bytes per frame. A router without etcd does not learn a newer table from a 0.2.0 node that it lists as
missing while another node answers. Until the dead node's lease ends, a foreign 0.2.0 node can still delay queries.

**Tests.** `test_node_of_another_cluster_at_a_known_address_stops_no_router`, `NodeOfAnotherClusterGetsNoQueryAndDelaysNone`,
`UnidentifiedNodeAtTheAddressOfAMissingOneDelaysNoQuery`, `FetchesTheTableOfAnUnidentifiedMissingNodeIfAllOthersAreDown`.
