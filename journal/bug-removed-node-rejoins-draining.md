# A node that a 0.2.0 leader removed joins again as draining (open)

**Found by** a tester of recovery, with leaders of both releases in turn.

**Cause.** A joining node takes its recorded drain, so that a restore does not lose it. `remove-node` cancels that record, but 0.2.0
keeps it. Nothing is lost, and `undrain-node` ends it.

**Not attempted yet.** A new leader could cancel the drains of the nodes that have left the table since its checkpoint.

**Test.** `test_node_that_a_previous_leader_removed_joins_without_its_drain` is an expected failure.
