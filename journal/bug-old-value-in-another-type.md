# An older export undid upserts after an attribute changed its type

Found by a tester of a shop's pipeline. One price of 12.5 made the export's column float64, and its old prices were no
longer recognized. The case of a relisted item was fixed by the complete upsert log.

**Cause.** The digest of a value was that of its stored bytes, which differ by type.

**Fix.** A number is hashed as float64; a float32 first becomes its shortest decimal, and a string counts if it is the
shortest decimal of a number. A row keeps a second digest of its int64 or stored bytes, because the samples of release
0.2.0 hold those.

**Cost.** 4 more bytes per row and attribute in `digests/`. A value that float16 rounds, or a string such as `12.50`,
still counts as another value after a change of type.

**Test.** `test_old_price_is_refused_in_another_type` and `test_export_from_before_a_relisting_is_refused` in
tests/test_command_guards.py.
