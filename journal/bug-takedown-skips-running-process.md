# A takedown succeeded while a process of a node could still return the item

**Found by** a tester of the core (1 and 2) and a tester of the operator's tools (3 and 4). In each case `blocklist add` exited with 0,
and a later search returned the item.

| Case | What the leader took for proof that nothing answers |
|---|---|
| 1. A server is partitioned during its drain delay | The report at the start of the drain, and then the end of the lease |
| 2. A stopped server announces its restart to a draining peer | The peer's last report, which preceded the announcement |
| 3. A stopped server restarts from an older disk, and reaches only the store | The stop, of which that disk knew nothing |
| 4. A replacement takes the name and the address of a partitioned server | The address, which a host name does not tie to one process |

**Cause.** The table tracked names and addresses, and inferred from them what only a process can show.

**Fix.** A takedown waits for a process until there is proof of its exit, and a process answers only after it has asked whether
takedowns wait for it.

- The proof of an orderly stop is a report with `has_exited`, sent after the last query. The process keeps its lease until the table
  lists the stop. A node accepts no announcement after its last regular report, and is not listed as stopped while it holds one
  that the leader has not applied.
- The proof after a crash is a successor at the same address that holds the same directory lock, or the same port in the same network
  namespace and boot. Without it, the old process stays as `NAME@ADDRESS`. A refused connection no longer removes that entry once
  another process has had the address.
- The leader appends each stop to the log. A node that cannot read etcd asks the leader, a serving node or the store for its stop
  before it follows the log, whatever its disk says.

| Other option | Why not |
|---|---|
| A node stops answering when it loses its lease during the drain | It fails queries when etcd is lost in a rolling restart, and a pause defeats the check |
| A takedown waits out the nodes' poll of the store | It passes the scripts of 2, 3 and 4, but a node that then loses the store serves the item without end |
| Only the same disk proves an exit | Each restart with an empty disk on the same host would fail takedowns until `remove-node` |
| Each unregistered process writes a marker to the store | Nodes would need write access, and each takedown a listing |

**Cost.** One table entry in the log for each orderly stop. A stop waits for one step of the leader, or for up to 5 s if that hangs. A
node that starts without etcd follows the log 0.5 s later. After the loss of a host together with its disk, takedowns exit with 75
until `remove-node NAME@ADDRESS`, also if the replacement has the same address. A node of an earlier release reports no exit, so a
new leader waits for it until it returns.

**Tests.** `tests/test_takedown_restarts.py`, `NodeProcessTest`.

## Regression: nodes that exchange addresses

A tester of this fix stopped a whole cluster, and started its nodes with each other's addresses. No leader had recorded the exits,
and a reassigned address is not probed, so each takedown exited with 75. A node on the same disk now removes the entry of a process
whose address was reassigned. The disk alone is not enough: a block-level copy has the same id while the original may still answer.
Test: `NodeProcessTest.SuccessorOnTheSameDiskProvesTheExitOnceTheAddressIsReassigned`.

Two related cases:

- Open: if the old addresses neither refuse connections nor belong to a node, the entries stay until `remove-node`. We tried a record of the exit on the
  disk, which the successor reports. A tester then started a replacement from a cold snapshot while the original ran in a partition, and a takedown succeeded
  without the original. The record proves the exit of one process, and not that none runs at its address, so we undid it.
  `test_takedown_succeeds_after_a_whole_cluster_moves_to_new_addresses` is an expected failure.
- Fixed: without a controller, a node's stop took the whole 5 s, because the leader's key is a prefix of another. An exact match alone would lose the
  record of the exit in a slow election, so the node waits while etcd lists any controller.
  Test: `test_server_stops_before_the_exit_timeout_without_a_controller`.

## Open: a process that no other has seen

The script for case 4 kills a server, and starts its disk in a partition with only the store. It then starts a replacement with an
empty disk on the first host, and still fails. Compare two other runs:

- Without the second process, the leader receives the same messages. That is a crash and a restart with an empty disk, after which a
  takedown succeeds.
- With every other process dead, the second process reads the same bytes. That is a restart without etcd and the controllers, after
  which it must answer.

No fix keeps both while nodes only read the store. The second and third processes run under one name at the same time, and the second
has never reached etcd. `test_takedown_waits_for_an_unregistered_process_between_two_on_one_host` is an expected failure.

By reading, two cases with more faults remain. A node with an older disk can ask a peer or a store that has not yet learned of its
stop. A peer can lose its disk before it has reported an announcement.
