# A node that a 0.2.0 leader removed joined again as draining

**Found by** a tester of recovery, with leaders of both releases in turn.

**Cause.** A joining node takes its recorded drain, so that a restore does not lose it. `remove-node` cancels that record, but 0.2.0
keeps it.

**Fix.** The leader's checkpoint lists the drained nodes of the table. A new leader cancels the drains of those that have left it since.

**Cost.** One name in the table for each drained node.

**Test.** `test_node_that_a_previous_leader_removed_joins_without_its_drain`.
