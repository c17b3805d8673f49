# A write after the build lost or changed an item

Found by testers of the pending items, of the schema and of the gates. With default flags:

- An export omitted an item for lack of a vector, and the write that showed this followed the build. The item was absent, and `add_vector` did nothing.
- An update of an absent item took effect if the creation followed the build, or if a refresh was activated during the export.
- A cleared tag returned in a new space if the catalog had over 512 bytes of field names.
- A write of the old tag columns erased a column that an unstaged build had added.

**Cause.** Only `build` interpreted the export, from the log up to its own end and from the newest active export.

**Fix and cost.** See [the design](late-writes.md). For a creation before the build, `build` now asks whether the item existed just before that write, and goes back through
the bases of a refresh to an export that is old enough.

**Tests.** `test_late_writes_have_one_effect_before_and_after_a_checkpoint`, `test_refreshes_during_an_export_apply_no_update_of_an_absent_item`,
`test_first_export_of_a_space_keeps_an_item_that_the_log_lacks`, `test_item_whose_vector_removal_is_written_after_the_build_is_kept`,
`test_update_of_an_absent_item_is_void_if_the_item_is_created_after_the_build`, `test_cleared_tag_stays_cleared_in_a_new_space_with_many_fields`,
`test_write_of_one_tag_column_keeps_a_new_column_of_an_unstaged_version`.
