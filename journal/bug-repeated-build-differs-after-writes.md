# A repeated build failed after later writes

Found by a tester of the operator's tools, and by a review of the late writes. A build with the same name, files and position exited with "different content", so it could not repair a corrupt segment.

**Cause.** A version's id overrides and pending items depend on the log up to the time of its build.

**Fix.** If the store has that version with the same rows and positions, the build takes those blobs from it. See [the design](late-writes.md#repeated-builds) for a lost manifest.

**Cost.** A repeated build reads the two blobs of each shard. If one of them is lost too and the log has moved on, the version needs a new name.

**Tests.** `test_repeated_build_with_new_rows_gives_the_same_manifest`, `test_repeated_refresh_of_assigned_shards_ignores_later_writes`.
