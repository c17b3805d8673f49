# Two overlapping `gc` runs deleted the blobs of the active version

**Found by** a tester of the operator's tools, who rolled out an old version while both runs were delayed.

**Cause.** The store's lock excluded only the other role. The first run had deleted the version's name, and was about to
restore it; the second took its blobs for orphans.

**Fix.** A collector also excludes other collectors.

**Cost.** The second `gc` exits with 75, and so does any for 5 minutes after one was killed.

**Test.** `StoreLockTest.CollectorExcludesAnotherCollector`. In the tester's script, the second run is now refused and the
version is kept.
