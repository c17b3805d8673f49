# An idle alias got the auxiliary copy

Found by a tester of placement. Two aliases shared a slow set of mirrors, and all queries went to the second. The first
got the copy and kept the only spare nodes, so the set's load ratio stayed at 3 to 4.

**Cause.** A node reports one load for all aliases, and each alias's set counted all of it.

**Fix.** A node reports `idle_seconds` for an active version whose last sub-query is 3 s older than that of another. Its
load then does not count for that version's sets. The value has two states, so a cluster with one alias or without
queries makes no further etcd write. A rate per alias would also rank aliases that both get queries, but needs a counter
on the query path, and was not built: between those, the first alias still wins.

**Rerun.** The alias with the queries got the copy in both directions, and the set's load ratio was 0.2 to 0.4.

**Cost.** Beside a busy alias, one whose queries are seconds apart causes up to two reports per node every 3 s.

**Tests.** `AuxiliaryAliasTest.CopyFollowsTheAliasThatGetsQueries` and `IdleTimeTest`.
