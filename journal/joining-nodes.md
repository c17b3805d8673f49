# Readiness of a node with a new name

## Problem

A server with a new name had no assignments, so it had nothing to load and was ready at once. An orchestrator that waits for
`/readyz` then stopped all three old servers within the repair grace period, and shards were unavailable for 14 to 29 s.
The stopped servers also kept their assignments in three zones, which stops activations until `remove-node`.

| Option | Outcome |
|---|---|
| The node counts the routable replicas in its table, and is ready at `--min-replicas` | It waits for the whole grace period, although its own start shows that the old node will not return. It is never ready if memory allows fewer replicas. |
| A stopping node waits until its replicas are replaced | Every restart under the same name would move its replicas, and a cluster could not be stopped. |
| Pair each new node with a stopped one of its zone | With a surge, a node starts before its own predecessor stops, and beside the stopped node of another zone. |
| The controller marks the node as joining (chosen) | Only the controller knows whether more replicas can be loaded. |

These options were compared on paper; only the last was built.

## Design

A new name gets `is_joining` if a version is active. While a live node has the flag, the planner sees every missing node as lost and
draining, so the existing drain replaces its replicas and then releases them. The flag is cleared when no replica of a version
in use is loading or unloading. It thus ends also where replicas cannot be restored, since an unready router would only add to that outage.

The first version ignored the loads of a staged version. The planner finishes those before it replaces the active version's third
replicas, so a join ended with the missing node still assigned, and the next stop froze the cluster. The unit test found that.

The cost: if a node is added while another restarts, the replicas of the latter are rebuilt, and rebalanced after its return.
