# A misspelt `--tag-field` was accepted in silence

**Found by** a tester of upserts. An upsert with `--tag-field stok` and no tags reported a replaced item, which kept
`stock=yes`. The version also recorded `stok`, so later upserts of new ids needed that field.

**Cause.** Any name counted as a new field.

**Fix.** An upsert warns of a field that the base does not record, and of which neither the input nor the layers of its
items have a tag. It does not record that field. An error would refuse ordinary jobs with the same input: a new Parquet
column without a value yet, or the removal of a tag that no item has.

A warning left the misspelt removal without effect. A full build also recorded the name, so that an upsert of `*` erased the
tags `stock=`. Both now fail if no tag has the field, and some tag has an unlisted name that differs only in case or by one
edit.

**Cost.** For such a field, the tags of those layers are read once more. The time was not measured. A right field without tags
needs the similar one to be listed too. A name with two typing errors is still only a warning.

**Tests.** `test_misspelt_field_is_refused`, `test_unknown_field_is_reported_and_not_recorded` and `test_field_of_the_base_or_the_input_is_not_reported`.
