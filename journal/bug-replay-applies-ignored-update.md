# An update of an absent item took effect at the next rollout

Found by a tester of the log. After the log position was read, an update of an absent item arrived, and did nothing. An update with `create_if_absent` then
created the item, and the export included it. The new version served the item with the price and the tag of the first update.

**Cause.** A version applies every change after its position to its rows. The row existed, so the first update applied, and the creation, being an update too,
did not replace it.

**Fix.** Neither the leader nor the node knows whether an update created its item. The builder does: it has the active versions and the log. It lists the rows that
no active version had at the export position and that have such a pair of updates (`builder/uncreated_items.cc`). A node skips their updates until the creation.

Deleting those rows before the replay needs no new field, but loses the values that only the export has. A position per id cannot separate two changes of one entry.

**Cost.** Every build with a log position reads the log after it. [Nodes handle](late-writes.md) a creation that follows the build.

**Test.** `test_update_of_an_absent_item_does_not_change_the_row_of_a_later_export`.
