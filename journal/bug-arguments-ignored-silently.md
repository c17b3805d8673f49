# Five arguments that were ignored without an error

**Found by** a tester of the clients. Each call succeeded without doing what it said.

| Call | What happened | Cause | Fix |
|---|---|---|---|
| `blocklist add A -hXy3` | It printed the help, blocked nothing, and exited with 0. One in 4,096 base64url ids starts so. | CLI11 splits the argument into `-h` and further flags, and handles help before unknown flags. | A request for help beside such an argument is a usage error that names `--`. |
| `write --delete-ids ""`, `blocklist add --file ""`, `search --pin-version ""` | The flag counted as absent. | Only some flags had a check for empty text. | One check after parsing covers every text flag but `--zone`. |
| `search --exclude-ids` with the `ids` of an answer, on string ids | The same page came again. | A number from 2^63 on was sent only as a string id. | It is sent in both forms, as `blocklist add` does. |
| Python: an attribute value `np.array([9.5])` | The value was dropped as missing. | `convert_scalar` took every value whose comparison with itself is no boolean for `pandas.NA`. | Only a value whose comparison returns that value is missing. Others raise `TypeError`. |
| Python: `TagFilter(none_of=DataFrame)` | The filter had the column's name, and omitted nothing. | Filters lacked the check for tables that builds have. | They call the same check. |

**Tests.** `test_id_that_starts_like_the_help_flag_is_refused`, `test_empty_value_is_not_read_as_an_absent_flag`,
`test_command_line_excludes_the_integer_ids_of_an_answer`, `test_array_is_not_a_missing_attribute_value` and
`test_table_is_refused_in_a_filter`.
