# A misspelt `--tag-field` was accepted in silence

**Found by** a tester of upserts. An upsert with `--tag-field stok` and no tags reported a replaced item, which kept
`stock=yes`. The version also recorded `stok`, so later upserts of new ids needed that field.

**Cause.** Any name counted as a new field.

**Fix.** An upsert warns of a field that the base does not record, and of which neither the input nor the layers of its
items have a tag. It does not record that field. An error would refuse ordinary jobs with the same input: a new Parquet
column without a value yet, or the removal of a tag that no item has. So the misspelt removal still removes nothing.

**Cost.** For such a field, the tags of those layers are read once more. The time was not measured.

**Tests.** `test_unknown_field_is_reported_and_not_recorded` and `test_field_of_the_base_or_the_input_is_not_reported`.
