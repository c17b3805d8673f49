# A restore of etcd and the store erased a takedown that the servers held

**Found by** a tester of recovery. The control plane started before the servers and accepted a takedown. That replaced a
later one, which only the servers had.

**Cause.** etcd and the store agreed, so the leader saw no loss, and used the sequence number again.

**Fix.** A term changes nothing until one node has answered with its table, unless the table lists no live node.
Uniting the two lists afterwards was rejected, because a router replaces its saved list before the leader can read it.
A first version also accepted a router's answer, which a tester defeated with a router that had no disk.

**Cost.** A controller that is elected while every node is down reports only `recovery_blocked`. After the first node, it
waits up to 10 s for the others. If only nodes with empty or equally old disks start in that time, the loss goes unseen.

**Test.** `test_restore_of_etcd_and_the_store_waits_for_a_server` in `tests/test_etcd_loss.py`.
