# Release 0.2.0 read a new upsert log as empty

Found by a tester of the operator's tools. With a new builder and an old leader, or one upsert by an old builder, a
stale export undid upserts that each release protects on its own.

**Cause.** The log has new fields in the old blob, and an `exact` upsert kept format 2, so old programs accepted it.

**Fix.** Every new version has format 3, which old builders and controllers refuse. Writing the old sample
too would need the segments, which an upsert no longer reads.

**Cost.** As for `ivf`, an upsert of the new builder is staged only once every process is upgraded, so build hosts go
last.

**Test.** `test_version_with_an_upsert_log_has_a_format_that_reads_it` in tests/test_command_guards.py.
