# A misspelt `--tag-field` was accepted in silence (open for upserts)

**Found by** a tester of upserts. An upsert with `--tag-field stok` and no tags reported a replaced item, which kept
`stock=yes`. The version also recorded `stok`, so later upserts of new ids needed that field.

**Cause.** Any name counted as a new field.

**Fix.** An upsert warns of a field that the base does not record, and of which neither the input nor the layers of its
items have a tag. It does not record that field. An error would refuse ordinary jobs with the same input: a new Parquet
column without a value yet, or the removal of a tag that no item has.

A full build also recorded the name, so that an upsert of `*` erased the tags `stock=`. It now fails if no tag has the field,
and some tag has an unlisted name that differs only in case or by one edit. A tester of builds found that refreshes and the
workers of a split build lacked that check. They have it too, except for the fields of a refresh's base, and for a worker with a
part of the catalog, which another tester had refused for `stock_dk` beside `stock_de`. For those workers, `publish` checks the tags of the
stored segments. It reads their metadata until it has seen every field.

**Cost.** For such a field, an upsert reads the tags of those layers once more. The time was not measured. In other builds, a
right field without tags in the input needs the similar one to be listed too. Two typing errors pass.

**Open.** The misspelt removal in an upsert removes nothing. The same check in upserts refused a new, empty `category3` beside
`category1`, as that tester found. Each remedy erased tags: an upsert replaces every field that it lists, and all tags if it
lists none. The two jobs have the same input, so that check was undone.

**Why no check exists.** Take a base with the tags `a=1`, and an upsert of empty rows with `--tag-field b`. If `b` misspells `a`, it must
fail. If `b` is a new column without values, it must succeed. Base, files and flags are the same, and names such as `stock_de` and
`stock_dk` are as similar as any typing error, so a check refuses both or neither. The warning remains.

**Tests.** `test_misspelt_field_is_refused`, `test_publish_checks_the_fields_of_workers_with_parts`,
`test_empty_field_with_a_similar_name_is_accepted`,
`test_unknown_field_is_reported_and_not_recorded` and `test_field_of_the_base_or_the_input_is_not_reported`.
`test_upsert_with_a_misspelt_field_is_refused` is an expected failure.
