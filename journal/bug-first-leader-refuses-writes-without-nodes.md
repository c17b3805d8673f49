# A leader that had started first refused writes once all nodes were down

**Found by** CI, as an intermittent failure of `test_restarted_router_is_ready_only_once_the_nodes_have_its_position`, which pauses the only node.

**Cause.** A leader takes writes once some process has had the chance to show a loss in the store. If its survey reached none, a node's report serves as
that proof. The leader checked the current reports at every step, so the proof ended with the last node's lease.

**Fix.** The proof holds for the whole term.

**Test.** `test_leader_that_started_first_takes_writes_after_the_loss_of_all_nodes`.
