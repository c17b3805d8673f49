# The backfill refused the integer ids that `missing-vectors` lists

Found by a tester who followed the manual. `--string-ids` and `write_columns(ids=["7"])` failed for integer ids.

**Cause.** `lockstep write` compared the file's id type with the active version's, as a refresh does.

**Fix.** A write sends ids from text as they are, and the leader checks them.

**Cost.** None.

**Test.** `test_file_write_takes_integer_ids_as_text` in tests/test_write_clients.py.
