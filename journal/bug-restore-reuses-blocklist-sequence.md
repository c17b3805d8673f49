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

**Other commands.** A returning process lost a drain once the restored cluster's table had the higher number. The table
now has hashes of its last 64 commands, 256 bytes. A process whose table has every command of the cluster's, and more,
raises its number, so that the leader adopts it.

**Commands on both sides.** A command after the restore made the cluster lose a drain. The table now logs its last 64
`drain-node` and `undrain-node` commands with their times, about 30 bytes each. A returning process and the leader replay
those that a table lacks, and the latest one for each node decides. They no longer count in the choice between two
tables, so a drain after the restore does not displace a lost rollout either.

**Open.** If each table has other commands of its own, one is lost. A merge has no right result in general, such as for an abort
and an activation of one hold. Refusing commands while most nodes are silent would refuse `remove-node` and `rollback`
during an outage. One case of `test_command_after_a_restore_keeps_an_earlier_one` is the expected failure.

**Tests.** `tests/test_lost_takedowns.py`, `tests/test_restored_tables.py`, `LostCommandsTest`, and
`test_restore_of_etcd_and_the_store_waits_for_a_server` in `tests/test_etcd_loss.py`.
