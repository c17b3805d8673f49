# An activation erased a pending item, or one of its values

**Found by** a tester of the schema.

**How it showed.** An item with the id "new" and the size "XL" lacked a vector in the new space, so the export omitted it
and inferred integer types. After `add_vector` and `activate`, the size or the whole item was gone.

**Cause.** A rollout checked only the changes after the export position, although a version also applies its pending
items, which are older. The builder left out a pending item whose id did not fit.

**Fix.** The builder lists such an item, and a rollout is refused if the version cannot hold a pending item's id or last
values. Like the check of later changes, it exempts what the active version cannot hold either.

**Cost.** Validation reads each shard's list of pending items, if there is one.

**Test.** `test_version_that_cannot_hold_a_pending_item_is_refused`.
