# An item that was listed again regained its old fields

Found by a tester of the fixes for late writes.

**How it showed.** With two aliases, an export removed an item, and `create_if_absent` created a new one with its id. The next write of only the other space's vector gave it the old
listing's tags and attributes.

**Cause.** A node kept the fields of an omitted item until a put or a delete, and took any removal of the vector as the late explanation of the omission.

**Fix.** A creation with the version's vector, in an epoch after the build, discards those fields. Nodes and builds share the rule, `AdvanceOmissionState`.

The rule depends on the order of the first removal and the first creation, which a checkpoint did not keep: "create, remove" and "remove, create, remove" had the same compacted form.
So no rule on nodes alone could work. A checkpoint now keeps the vectors of an item's first creation in each epoch, and of the last update with each other set of spaces before it.
Only whole epochs after the build count, so this holds for every export position.

**Cost.** An item that is written with `create_if_absent` and with varying spaces keeps up to one more update in a checkpoint for each epoch and set of spaces. Other items keep no more than before.
If a consumer lags until after the rollout, and delivers a creation before the removal that the export saw, the item lacks its earlier fields until the next export.

**Open.** A creation before the rollout discards nothing, because the active version still has the item, and the same writes result from ordinary lag.

**Tests.** `test_item_that_is_created_after_its_removal_by_an_export_has_no_earlier_field`, `CompactionTest.OmissionStateIsUnchanged`.
