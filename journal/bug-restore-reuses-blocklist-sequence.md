# A restore of etcd and the store erased a takedown that the servers held

**Found by** a tester of recovery. The control plane started before the servers and accepted a takedown. That replaced a
later one, which only the servers had.

**Cause.** etcd and the store agreed, so the leader saw no loss, and used the sequence number again.

**Fix.** A term changes nothing until one node has answered with its table.
A first version also accepted a router's answer, which a tester defeated with a router that had no disk.

That is not enough if only nodes with empty or old disks start in time, which looks like a cluster with dead nodes.
Refusing takedowns while a node is missing was rejected, because every failed host would cause it. So nodes save their
list as routers do, and neither replaces it with one that lacks an entry which no removal explains. The process reports
those entries in etcd, because it may not write to the store, and the leader adds them within 5 s. Counting
removals did not suffice, because one in the restored cluster seemed to explain the missing entries. So a list names the
last 64 terms that changed it, and a removal counts only in a list that includes the process's latest change.

**Cost.** A controller that is elected while every node is down reports only `recovery_blocked`. After the first node, it
waits up to 10 s for the others. A node writes one more file per blocklist change. A router with lost takedowns may
answer nothing until they are merged, and an id that only one of the two lists had unblocked is blocked again. The table
grows by up to 1 KB. A process that returns after 64 terms with changes is judged by the count of removals alone.

**Open.** Other commands have no such merge. A returning process adopts the restored cluster's table once that has the
higher number. Keeping the table with more commands was considered, but not built: it would undo the restored cluster's own
commands and placement. `test_restore_of_etcd_and_the_store_keeps_a_drain` is the expected failure.

**Tests.** `tests/test_lost_takedowns.py`, and
`test_restore_of_etcd_and_the_store_waits_for_a_server` in `tests/test_etcd_loss.py`.
