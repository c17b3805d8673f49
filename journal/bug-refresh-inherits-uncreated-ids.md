# After a refresh with the same rows, an item ignored its updates

Found by a tester of the pending items. A write created an item during an export, after an update that did nothing. A refresh rebuilt the item's assigned shard
with the same rows. Later updates were acknowledged and had no effect.

**Cause.** The refresh inherited the list of uncreated ids, since its segment had the same digest. Its position was past the creation, so nodes waited for it forever.

**Fix.** A shard inherits its pending items only if its export position is the same too. It costs nothing: nodes share no changes between different positions.

**Test.** `test_updates_apply_after_a_refresh_with_the_same_rows`.
