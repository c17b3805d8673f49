# An export lost the items that awaited a vector

Found by a tester of the write stream. An item was put with a vector in one space only. The export of a second space omitted it,
since `build` needs a vector in each row. Its `add_vector` was acknowledged and served. After the rollout of that export the item was absent,
`missing-vectors` did not list it, and another `add_vector` did nothing.

**Cause.** A version skips the changes up to its export position, so it never saw the put. A vector for an absent item does nothing.

**Options.**

| Option | Why not |
|---|---|
| Nodes replay the log before the export for ids that the export lacks | After an `update` with a vector, the item's fields are only in the segments of the old version. `gc` truncates the log, and replicas that replay before and after a checkpoint would disagree |
| The leader appends the items to the log at the rollout | Those changes would apply to every version, and race with writes |
| The version carries the items | Chosen. They are immutable, and outlast the log and the old version |

**Fix.** `build`, a refresh and `publish` find the items that the export omits, that existed at its position, and that a write had left without a vector in
its space. The fields come from an earlier version and from the log (`builder/pending_items.cc`). Each shard's are stored as changes without vectors, which
a node applies before the log. Later versions inherit them until an export has them or a write deletes them.

A checkpoint keeps only an item's last update of its vectors. If that follows the export, it may hide the one that removed the vector, so the item is kept.

**Cost.** In a cluster with a second space, a build reads the log once, and twice if it omits a written item. A manifest with pending items has a new
field, which 0.4.0 refuses. An item that left the database without a `delete` while it lacked its vector stays listed as missing until one is written.

**Test.** `tests/test_pending_items.py`.
