# After SIGTERM, the builder of `lockstep-parquet` ran on and published

**Found by** a tester of the clients. The command exited, its converted files stayed in `TMPDIR` (208 MB for 400,000
rows), and the version appeared later.

**Cause.** The signal's default action skips Python's cleanup, and `run_build` did not end its child on an exception.

**Fix.** The command turns SIGTERM into `SystemExit`, and `run_build` terminates the builder on any exception. The
library installs no signal handler, so a program that calls `build_version` needs its own.

**Cost.** The exit status is 143, and the exit waits for the columns and row groups that are being converted.

**Test.** `tests/test_python_parquet.py::test_sigterm_ends_the_builder_and_removes_the_converted_files`.
