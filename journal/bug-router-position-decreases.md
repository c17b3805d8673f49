# A router answered at a lower log position than before

**Found by** two testers of the core. A deleted item returned in both cases.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Between two aliases or versions, while a replica lagged | Each version had its own floor | A query's pin raises the floors of all versions. So that this makes no query wait, a pin is at most that of every active or previous version | `PinningTest.AnotherVersionDoesNotGoBack` |
| For 150 ms after a router's restart, at the position of a lagging node | The floors were only in memory, and a node counts as lagging only after 150 ms | The position at which the router first catches up is a floor | `PinningTest.NewRouterAnswersFromTheEndOfItsLog` |
| By reading only: lagging nodes answer a refresh below its export position, so an atomic write shows in its new shards alone | Nothing related the pin to the export | The highest export position of a version is a floor, if the router's log has it | `PinningTest.NoAnswerPrecedesTheExportOfAShard` |

**Rejected.** One floor that every computed pin raises: the router computes pins for versions that nobody queries, so a staged version on a few fast nodes
would have made the active one unavailable.

**Regressions.** A tester of this fix failed searches for 1.5 to 3 s beside one large write, in two ways:

- The first form waited for the nodes of other versions only for 150 ms. An alias on fewer nodes then passed the hot shard of another one.
  Test: `PinningTest.QueryOfOneVersionDoesNotPassTheReplicasOfAnother`.
- A restarted router was ready below its floor, so a rolling restart went on. It is now unready until the nodes have that position.
  Test: `test_restarted_router_is_ready_only_once_the_nodes_have_its_position`.

**Cost.** A shard whose replicas all lag makes the answers of every alias stale, and not only those of its own. A router that starts meanwhile answers nothing.
