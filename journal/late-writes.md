# Writes that arrive after the build

**Problem.** An export shows the database at an unknown time after its position, and the writes that explain it can lag by longer than the build takes. `build` read the log
to interpret the export, so each rule had a hole after the build's end. Expected failures showed five: two omitted items were lost, an update of an absent item took effect,
a cleared tag returned, and a new tag column was erased.

## Who decides

| Option | Why not |
|---|---|
| The leader repeats the build's analysis at the rollout | A hold can last for hours, so the hole only moves. Its result would also need a place outside the immutable version |
| Refuse the rollout after such a write | A lagging consumer is ordinary, and the next build could meet the same lag |
| Keep every omitted row as a missing vector | Each item that left the catalog would block the first rollout of a space |
| **The version carries the facts, and nodes decide in log order** | Chosen |

`PendingItems` gained four kinds of facts, none of which changes an answer by itself:

| Fact | The change that uses it |
|---|---|
| The fields of omitted items | One that removes the item's vector. If the build knew of no vector, also one that sets it |
| The rows that no active version has | An update with `create_if_absent` reverts the earlier updates of such a row |
| Derived fields that were ordinary | `clear_tags` clears them |
| Added tag columns, and their tags | `clear_tags` keeps those tags unless it names the columns |

## Every replica must decide alike

One replica sees each change, and another a checkpoint. Three first ideas failed on that, on paper:

- Reviving an item at any update of its vectors needs no change to checkpoints, but brings back a sold item when a job encodes it again. A checkpoint now keeps an item's
  last update for each set of spaces, so a removal stays visible.
- Forgetting an omitted item at `create_if_absent` makes the result depend on the first decisive change after an arbitrary position. A checkpoint could then drop none of an
  alternating series. The rule became "any removal without a later put or delete", which was wrong for an item that is listed again
  (bug-relisted-item-regains-old-fields.md).
- Reverting at every creation loses an acknowledged update of an item that only the export has, once the version serves it. The leader stamps creations with the epoch, and only one in
  the build's epoch reverts. After any other activation the updates stay, which is the general rule. A checkpoint keeps one creation for each epoch.

## Repeated builds

The first form broke the repetition of a build: once its version was active, no row was new, so the manifest differed. A tester of the operator's tools found the same for the id overrides of a refresh. A build now takes both kinds of blob from a published version with the same rows and positions.
If the store has lost the active version, it compares with the version that this one replaced. That restores the same manifest unless the cluster's items or epoch had changed between the build and its
rollout; otherwise the version needs a new name.

## Cost and limits

- With writes in the log, a build reads the id lists of the active versions, and the log since their export once more. Not measured at full size.
- A node needs 9 bytes for each new row, and the serialized fields plus about 160 bytes for each omitted item. A build keeps no omitted items beyond 100,000 without a `delete`, and warns.
  The next export drops those that no write has explained.
- A checkpoint keeps each distinct tag that a column without a prefix gave an item.
- No file records the column of a tag. A tag that the active version or a write already has counts as the old column's.

**Tests.** tests/test_late_writes.py, which also has an expected failure for each limit, and the five former expected failures.
