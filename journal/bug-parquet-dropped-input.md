# `lockstep-parquet` dropped input and exited 0

Found by a tester of builds. A repeated `--source` kept only the last value. A link without a target and a partition
directory like `_batch=2` were left out, and a part with a wrong page checksum was published.

**Cause.** The flag had argparse's default action. Arrow's dataset discovery hides every name that starts with `_`, and
omits entries that it cannot `stat`. Arrow verifies checksums only on request.

**Fix.** The flag is repeatable. The package lists directories itself, with Spark's rule for hidden names, and opens
every other entry, so that an unreadable one is an error. A skipped directory other than `_temporary` gives a warning.
Page checksums are verified.

**Cost.** pyarrow 15 instead of 12, and a CRC of each page that has one.

**Tests.** The last five of `tests/test_python_parquet.py`, from `test_repeated_source_flag_reads_each_source` on.
