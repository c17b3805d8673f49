# Python stored the names of enum members as attribute values

- **Found by:** a tester of the clients, and the names by a tester of the first fix.
- **Symptom:** A member of `class Condition(str, Enum)` that equals "new" was served as "Condition.NEW", and members of
  an integer enum became strings. Members that named a version, a space, an attribute or a tag field were
  renamed too, so an upsert kept a removed tag. An Arrow column of tags was refused.
- **Cause:** Values were written with `str`, which `Enum` overrides. Tags were iterated as Arrow scalars.
- **Fix:** A member that is a string or a number stands for its value. Arrow tags are converted to lists, and a null row
  has no tags.
- **Test:** the `enum` and `arrow_tags` tests of `tests/test_python_build.py`.

A tester of the clients found the same fault in the column names of `build_version_from_parquet`, which gave the tags
`Column.COLOR=red`. They are converted too (`test_enum_members_name_columns_by_their_values`).
