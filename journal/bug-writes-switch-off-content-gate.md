# Writes switched the content gate off

Found by testers of versions and of the log. After a job had put every item with its unchanged content, an export with 100 of 3,000 items activated without a flag. So
did one whose written vectors were multiplied by 1,000, one without prices, and an old file with a new position.

**Cause.** The gate exempted whatever the log had changed since the older of the two exports. The busier the writers, the less it checked.

**Fix.** The gate applies the log up to each item's export position to the active version's profile, and compares the export with that.
[content-gate-and-writes.md](content-gate-and-writes.md) has the design. The space check also compares an export's vector with the written one. The new check
`revived_items` refuses an export in which over a quarter of the items were deleted before its position.

**Cost.** If the log has changes, every validation reads the ids, tags and attributes of the changed segments of both versions. Before, only a refusal did. An export
that lacks much of what writes have set now needs `--accept-content-change`.

**Tests.** `test_written_items_are_checked`, `test_export_must_have_the_tags_and_values_that_writes_added`, `test_dead_rows_do_not_excuse_extreme_norms` and the others
of tests/test_gates_after_writes.py; `ContentGateTest.ExportMustHaveTheItemsOfItsPosition`, `CountsAreEstimatedBeyondTheMemoryLimit`.

## What a tester of the fix found

| Regression | Cause | Fix |
|---|---|---|
| After three price updates, a refresh of an assigned shard with 10 of its 800 rows activated. | A dropped id marked its hash shard as changed, for the candidate only, and that shard's items hid the loss. | It counts in the shard of its old row. |
| A later write of one tag column excused the loss of another. | `clear_tags` and `add_tags` exempted whole fields. | The later change is applied to the item's tags, and exempts those that it sets or removes. |
| One written tag made the gate refuse every export of an alias without tags. | Unlike attributes, tags were expected although neither version had their field. | They are not. |

The tester also found an older gap. After a refresh of one shard with 10 of its 464 rows, `lockstep write --vectors` re-encoded those items, and the refresh activated
with 454 items that had no tags and no price. That command sets `create_if_absent`, so the gate took each absent item as present, and the lost fields stayed below the
whole catalog's limits. Such an item now counts as lost unless later writes replace all its fields. The check reads nothing more.
Test: `test_later_vectors_excuse_absent_items_only_with_all_their_fields`.

A reviewer found that the third fix above trusted the manifest's list of tag fields, which ends at 256 found fields. On written items, the loss of a tag of any further
field passed. A tag that the item has in either version now always counts. Test: `test_written_items_keep_the_tags_of_fields_that_no_manifest_lists`.
