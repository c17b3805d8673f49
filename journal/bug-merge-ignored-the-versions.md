# A merge applied each change to all versions or to none

**Found by** a review of the merge, and by a tester of backups. One later export, even of another alias or of one shard, made
`restore` leave out every earlier lost write. And a lost update of an absent item took effect once another update had created the item.

**Cause.** A merge appends an item's changes again. Whether an export replaces one, and whether the item existed, differs between
versions, and the appended change did not say.

**Fix.** Each has a `MergeCondition`, which each replica evaluates; see [the order of a merge](merge-order.md#exports). `restore`
names a change only if a retained version has a later export of that item. One omission used to keep the sequences of all producers
low, so they replayed over merged writes. It now holds back only its own producer.

**Cost.** About 8 bytes for each merged change, and about 12 bytes of a node's memory for each item that awaits its vector. A node of
0.4.0 ignores the condition, so [such a merge waits for its upgrade](bug-merge-reverted-an-export-on-old-nodes.md).

**Tests.** `test_export_replaces_only_the_lost_writes_of_its_alias_and_shards`, `test_export_of_another_alias_replaces_no_lost_write`,
`test_lost_update_of_an_absent_item_stays_without_effect` and `MergeModelTest`.
