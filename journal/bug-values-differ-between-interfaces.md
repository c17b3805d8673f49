# Some values and files meant different things in different interfaces

Found by testers of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| A float16 was 0.0999755859375 through `WriteClient`, and 0.099975586 through files | Only a float32 was widened to its shortest decimal | A float16 is widened as its float32, also in filters and builds |
| `WriteClient` rounded `Decimal("9007199254740993.00")` | It became a float | A whole one above 2^53 is sent as an integer |
| JavaScript rounded an `int64` attribute of `/v1/get_items` | It was a bare number | It is a string from 2^53 on. Smaller ones stay numbers, which existing readers expect. |
| `"42"` for a numeric attribute was refused, except from files | The leader compared only the types | The leader converts it, so a printed integer can be written back |
| A deletion or takedown took `SKU-1;reason` in a CSV file as an id, and did nothing | Only commas separated columns | A file of ids is refused if every line has an unquoted semicolon |
| `--max-staleness` above 49.7 days refused fresh answers | The milliseconds wrapped in 32 bits | They saturate, as do those of `--timeout` |

Two differences remain. A text file has no types, so its `nan` is missing unless the flag declares `NAME:string`, as in a
build. An integer for a string attribute is an error outside files, because JSON's `true` would become `"1"`.

**Cost.** A CSV file whose ids all have a semicolon needs quotes. JSON readers of large integer attributes get strings.

**Tests.** `test_client_and_files_store_the_same_value` in tests/test_python_write_interfaces.py, and the last three tests
of tests/test_get_items.py.
