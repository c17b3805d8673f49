# Fetches of attributes failed on nodes of an earlier release (P8)

**Found by** a tester of the router. During an upgrade, queries with over 2 MiB of attributes raised `LockstepInvalidReplies`,
and failed with `UNAVAILABLE` if the only upgraded replica died between their search and their fetch.

**Cause.** A fetch goes to any replica. An old node takes it for a search without a vector, and refuses it as invalid.

**Fix.** After that refusal the query searches again, and asks for all values in the replies, which every node can send.

**Cost.** While old nodes remain, such a query may search twice, and its large replies delay the event loops as they did in
that release.

**Test.** `test_attributes_beside_a_node_that_cannot_fetch`.
