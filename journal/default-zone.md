# Nodes without a zone

## Problem

All nodes without `--zone` were in the zone `default`, so only "different nodes" applied: two nodes on one
host could hold both replicas of a shard. And one node whose flag was forgotten counted as a zone of its
own, although it stood in one of the others.

| Option | Outcome |
|---|---|
| Require `--zone` | Breaks every command line of 0.1.0 without it, also on one machine, and a made-up value is no safer. |
| Ask the cloud's metadata service | Differs by provider, and contacts an address that nobody configured. |
| The node defaults to its host name | Two hosts down would count as two zones down, which stops activations. Nodes of 0.1.0 would keep `default`. |
| The planner takes the host as the zone (chosen) | Also covers old nodes. The rule for missing zones still sees one zone. |

In a cluster that has zones, a node without one gets no replicas. Excluding also the nodes that hold some
would move the whole catalog to the first two nodes that an operator labels.

The real zone of a host cannot be derived from anything that a process sees, so that stays a limit, with
the problem `zones_missing`.
