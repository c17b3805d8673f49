# A deletion lost its protection after 256 refreshes

Found by a tester of recorded histories. After 256 pairs of an upsert and a refresh, an export from before an earlier
deletion was activated.

**Cause.** Each refresh added its base's log to a list of 256, although it continues that log itself.

**Fix.** A refresh and its catch-up upserts add no entry, so only full builds count. The list holds 1,024, and
upserts.md states that limit.

**Cost.** Up to 50 kB of the compressed table, at a full build every 10 minutes.

**Test.** `CommandsTest.RefreshesDoNotDisplaceTheLogOfAnEarlierBuild`.
