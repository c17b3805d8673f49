# A router answered at a lower log position than before

**Found by** two testers of the core. A deleted item returned in both cases.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Between two aliases or versions, while a replica lagged | Each version had its own floor | A query's pin raises the floors of all versions. So that this makes no query wait, a pin is at most the position of every node that does not lag | `PinningTest.AnotherVersionDoesNotGoBack` |
| For 150 ms after a router's restart, at the position of a lagging node | The floors were only in memory, and a node counts as lagging only after 150 ms | The position at which the router first catches up is a floor | `PinningTest.NewRouterAnswersFromTheEndOfItsLog` |
| By reading only: lagging nodes answer a refresh below its export position, so an atomic write shows in its new shards alone | Nothing related the pin to the export | The highest export position of a version is a floor, if the router's log has it | `PinningTest.NoAnswerPrecedesTheExportOfAShard` |

**Rejected.** One floor that every computed pin raises: the router computes pins for versions that nobody queries, so a staged version on a few fast nodes
would have made the active one unavailable.

**Cost.** If all replicas of a shard lag, and the router has answered from another version or has just started, queries fail with `UNAVAILABLE`
until one catches up. They were answered from the older position before.
