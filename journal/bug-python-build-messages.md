# Python dropped the builder's warnings, and Parquet refused `_SUCCESS`

Found by a tester of builds. `build_version` showed nothing when none of `delete_ids` was in the base.
`lockstep-parquet --source listings/*` failed on Spark's `_SUCCESS`. A third report, an upsert of empty lists, no longer
repeated.

**Cause.** The builder's log was discarded without `show_progress`. Hidden names were skipped only inside directories.

**Fix.** Warnings go to the logger `lockstep`; `warnings.warn` could raise after the version is published. A listed file
with a hidden name is skipped unless it is a Parquet part, so naming `_part.parquet` still reads it.

**Cost.** None.

**Tests.** `test_warning_of_the_builder_is_logged` in `tests/test_python_arguments.py`, and
`test_list_from_a_shell_pattern_skips_only_markers` in `tests/test_python_parquet.py`.
