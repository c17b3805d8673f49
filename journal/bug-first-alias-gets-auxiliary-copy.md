# Of two aliases with queries, the first gets the auxiliary copy

Open. A tester of placement found [the bug for an idle alias](bug-idle-alias-gets-auxiliary-copy.md), and its fix left
this case. It shows in the controller's model: with spare nodes for one copy and neither alias idle, the first alias
gets the copy. If the second causes the load, the slow set stays saturated.

**Cause.** A node reports one load for all aliases, and for each version only whether it is idle. One query every 3 s
makes the whole load count for an alias.

**Fix.** None was tried. Nodes could report each version's share of their search time, coarsely enough to cause few etcd
writes, and the controller could weight each set's load with it.

**Test.** `AuxiliaryAliasTest.CopyGoesToTheAliasWithMostOfTheQueries`, an expected failure. The reports cannot state the
two rates, so a fix must also set its new field in this test.
