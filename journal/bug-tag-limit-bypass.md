# A removal of absent tags bypassed the tag limit

Found by a tester of memory limits. Thirty updates with `add_tags` and `clear_tag_fields` of an unused field gave one item 299,881 tags.

**Cause.** The leader assumed that a cleared field had held all tags of the item, and that each removed tag was present.

**Fix.** An item that nodes report as full takes additions only from a change that replaces all its tags. Once one write has added 10,000 tags to an item,
the leader records its further tags by name, so a removal offsets only additions that it really removes. One write therefore adds at most 20,000.

**Cost.** Replacing one tag of a full item takes two writes.

**Still open.** Writes before the nodes' report can exceed the limit. A node also rewrites all tags of an item for each change, so 50,000 updates of an item
with 9,998 tags delayed the log by 32 s. Tags would have to be stored as differences, in the versioned columns that filters read.

**Tests.** `TagLimiterTest`, `test_tags_are_limited_per_change_and_per_item`, and the expected failure `test_work_of_a_tag_update_does_not_grow_with_the_tags_of_its_item`.
