# A Parquet write erased or kept the wrong tags

Found by testers of the clients, in six forms. A null in one of two `--tag-column`s erased that column's tags. `[]` kept
the stored ones. A write erased the prefixed column of a staged version, and after a split build the other unprefixed
column. With over 256 tag names, old tags stayed. A `--tags` line with only derived tags kept the other tags.

**Cause.** The tag file cannot tell a null from an empty list. An unprefixed column was replaced by clearing each name
that a manifest had recorded, which is a bounded list and includes other versions' names. A split build did not record
its unprefixed columns.

**Fix.** The Parquet converter also writes `--row-tag-fields`, the columns that are not null in each row. Unprefixed
columns are replaced by `clear_tags` with a list of fields to keep, so no list of the tags' names is needed. A row with
nulls in only some of them is refused, and so is a write that omits one of an active or staged build.

| Option for the tags to keep | Outcome |
|---|---|
| The prefixed columns known at the time of the write | Rejected by reading: a build that adds a column replays the writes since its export, and would lose that column in each written item. |
| Those, and the ones that each version's own build declares (chosen) | `keep_declared_tag_fields`. The declared fields are part of a live replica's key. |

The first form of the fix also kept a staged version's prefixed columns in every version. A tester of the gates showed
that a hold then made a write keep a removed tag, or refused it. The schema now lists only the unprefixed columns of
staged versions: `test_prefixed_column_of_a_held_version_does_not_change_a_write`.

**Cost.** A checkpoint cannot know which fields a later version declares. It therefore keeps each distinct `NAME=VALUE`
that an unprefixed column gave an item, until an export covers it. An earlier release ignores both new fields, so
`lockstep write` refuses such a write while the leader runs one.

**Tests.** `test_null_keeps_tags_and_an_empty_list_removes_them` and
`test_tag_column_is_replaced_whatever_names_the_versions_record` in tests/test_python_parquet_writes.py;
`test_split_build_records_the_columns_without_a_prefix` and `test_line_with_only_derived_tags_replaces_the_others` in
tests/test_tag_fields.py; `CompactionTest`.
