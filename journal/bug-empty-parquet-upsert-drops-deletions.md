# An upsert from Parquet without rows dropped the deletions of a config file

**Found by** a tester of the clients: it published "0 deleted", and exited with 0.

**Cause.** The builder needs one input, so `lockstep-parquet` passed an empty `--delete-ids`, which outranks the config
file and the variable.

**Fix.** It passes empty ids and tags, which are its own inputs anyway. A tester of that fix found that the version then
counted as tagged, and refused new items without tags; an upsert without rows no longer adds that field. It costs nothing.

**Test.** `test_upsert_without_rows_applies_the_deletions_of_a_config_file` in `tests/test_python_parquet.py`.
