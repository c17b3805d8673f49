# Values changed their type in refreshes and upserts

Testers of builds and of a shop's pipeline saw `007` become 7 despite `:string`, prices become strings in an attribute
that had no values, `nan` become a brand, and one upsert with `--vector-type float16` round other rows at the next
merge.

The base's attribute type overwrote the declared one before the file was read, and a column without values defaults to
`string`. `nan` was skipped only while inferring the type. The vector type of an upsert became that of the version.

A file now keeps its own type, and a conversion that changes a value is an error. So are numbers for a string attribute
that has no value in the base, and a sample without values or a type in `prepare`. `nan` is missing unless `:string` is
declared. `--vector-type` must agree with the base.

Cost: such upserts now fail, with a message that names the declaration to use. Tests: `tests/test_build_values.py`.
