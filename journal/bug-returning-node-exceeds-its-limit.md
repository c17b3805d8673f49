# A node that returned without a restart exceeded its memory limit

Found by a tester of the system's limits. A node with a lower limit than the others was paused until it lost its lease. It then applied all writes that
the leader had admitted meanwhile.

**Cause.** The leader admits a write by the reports of the nodes that have a lease, and nodes apply each entry unconditionally.

| Option | Outcome |
|---|---|
| The leader keeps charging the missing node | Not built. Its estimates are upper bounds that no report settles, so one dead node would soon stop all writes. |
| A node drops its replicas whenever an entry does not fit | Not built. One wrong estimate, or an outage of all leases, would drop every replica at once. |
| The entry names the nodes that may do so | Chosen. |

**Fix.** The leader lists in each entry the nodes without a report whose shards all have a serving replica elsewhere. Such a node measures its memory while it
applies that entry. If a change does not fit, it drops its changes and replays them as after a restart, which compacts, and reports a shortage if that does not
suffice. A node that skips to a checkpoint measures in the same way.

**Cost.** The names of missing nodes in each entry. A node that holds the only replica of a shard still applies the entry, since an answer is worth more than the limit.

**Tests.** `test_node_that_returns_without_a_restart_stays_within_its_limit`, `LogStateTest.MissingNodeMayDropOnlyReplicasThatOthersServe`.
