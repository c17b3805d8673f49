# Calibration ignored the memory limit

A tester of builds saw a refresh with `--memory-limit 32MiB` load the whole catalog, and a repeated build fail with
"different content" in a smaller container.

Calibration loaded up to a quarter of the machine's memory, whatever the flag said, and its result is in the manifest.

It now loads half of `--memory-limit`, at least three shards and at most 3 GiB, which leaves the default as it was.
Equal flags with a limit give equal bytes. The default limit still follows the machine, because a fixed one would
exhaust a small machine; so a repeated build that differs only in its calibration succeeds and keeps the published
version. A small limit calibrates on fewer shards.

Test: `test_memory_limit_bounds_calibration_and_the_build_can_be_repeated_with_another` in `tests/test_build_limits.py`.
