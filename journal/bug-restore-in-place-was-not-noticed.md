# A restore in place, and a partial version, were not noticed

**Found by** a tester of the operator's tools. A tool listed the bucket and deleted what the backup lacked, while a client wrote. `status`
stayed healthy, and writes acknowledged afterwards lay beyond a gap. In another backup, a version had its manifest and lacked segments.

**Cause.** The leader checked only its last entries, which were newer than the tool's listing, and only the manifest of a version.

**Fix.** Each second, the leader checks that all entries after its checkpoint exist, and every 10 s the checkpoint's parts. Once in each term, and in
`restore`, it checks that each blob of a resident version exists.

**Cost.** One listing a second on S3, or up to 500 `stat` calls. For up to a second after the deletion, writes are still acknowledged; `restore`
takes them from the processes.

**Tests.** `LogRestoreTest.WriterNoticesAGapBeforeItsLastEntries` and `test_version_that_lacks_a_segment_is_reported_until_it_is_built_again`.
