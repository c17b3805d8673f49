# After a restore, nodes took a router's lost blocklist for their own

**Found by** a tester of the operator's tools. A router with a lost upsert was paused through a restore of etcd and the
store. A takedown exited with 0 on the nodes' confirmation. Resumed without a leader, the router returned that string id in 46
of 50 answers. After a lost removal, integer ids leaked too.

**Cause.** A node left the filtering to a router whose list had an equal or higher sequence number or removal count. A
restore repeats those numbers.

**Fix.** A sub-query also names the term of its list's latest change. A node checks string ids unless that is its own last
term, and ignores a removal that lies beyond the end of that term in its own history, or that has no higher sequence
number. A tester of the fix found that string ids leaked without that last condition.

**Cost.** 10 bytes per sub-query while there is a blocklist. Until a node has a new leader's first change, a blocked string
id among its hits costs a second round.

**A lost leader.** A lost removal of a leader that was elected after the backup, with a higher sequence number, looked like one of
a new leader, which the node must honour. Term ids were random. They now hold the wall time, and exceed every such id in the history, so
a list that derives from the node's never has an earlier term, whatever the clocks show. A node applies its own list for a router with
an earlier term. The field keeps its type, and earlier releases compare it only for equality.

**Open.** The lost term is not recognized if an earlier release drew its id, or if the clock of the leader after the restore is behind
that term's first change. A tester of the fix showed two more cases: the leader after the restore has an earlier release (4 of 4 trials),
or an earlier leader's clock was ahead of the present time, since later ids continue from its id (5 of 10). Only the router's whole history could tell then, which would add up to 1 KB to each sub-query.

**Tests.** `test_nodes_filter_for_a_router_that_was_paused_through_a_restore` in `tests/test_lost_takedowns.py`, and
`BlocklistSelectionTest`. Its `NodeRecognizesALostTermOfAnEarlierRelease` is an expected failure.
