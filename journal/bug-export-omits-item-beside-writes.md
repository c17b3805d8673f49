# A version lost items that lacked their vector while its export ran

Found by a tester of the pending items. In three cases a served item was absent after a rollout with default flags:

- An update removed its vector after the export position, and before the export read it.
- A refresh from a newer export activated before the full export was built, and had the item as a row.
- It was omitted from the first export of a space, and `gc` had removed its changes from the log.

**Cause.** `build` kept an omitted item only if the log proved that it lacked its vector exactly at the export position. It also took any row of the same space
as proof of a vector, even from a newer export.

**Fix.** An export reads an item at an unknown time after its position. So an omitted item is kept if it lacked its vector at the position or at any later time,
or if its vector at the position is unknown and a later change writes one. Only a row of the same space whose position is not later, or a change in the log, makes it known.
An export still removes an item that had its vector throughout.

`build` sees no write after its own end. [Nodes decide those cases](late-writes.md).

**Cost.** In a cluster with a second space, `build` also looks up the ids that have an `add_vector` after the export position.

**Test.** `tests/test_omitted_items.py`.
