# `status` showed a log position before an acknowledged write

**Found by** an audit of the promises: `log_position` was 5 after a write at 25, during an outage of the store.

**Cause.** Until a new leader had read the log, it reported the highest position of the table and the nodes, with no mark that
this was a lower bound.

**Fix.** The field stays 0 until then, and the command and the page show "unknown". Waiting for the log was rejected, because
`status` must answer while the store is down. Each node's own position is still listed.

**Cost.** The gauge `lockstep_controller_log_position` is 0 for that time too.

**Tests.** `test_new_leader_reports_no_position_before_an_acknowledged_write`, `StatusTest.LogPositionIsZeroUntilTheLeaderHasReadTheLog`.
