# An upsert or a refresh of one tag field erased other tags

Found by a tester of builds; `none_of` then returned the items. An upsert of `--tag-field stock` erased a tag that an
earlier upsert had given without a field. A Parquet base with one `--tag-column` lost it to a build without that column.

**Cause.** The recorded fields were those of the flags, whatever the tag file had. A single column without a prefix was
recorded as `*`, which the guards take for a base without fields.

**Fix.** Every kind of build records `*` if a tag of its input has no recorded field, and records each column by name.

**Cost.** Later Parquet builds need the base's name of the tag column.

**Test.** tests/test_tag_fields.py and `test_only_tag_column_of_the_base_is_not_erased`.
