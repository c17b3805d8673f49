# A recovered cluster on the same store shared its blocklist with the original

**Found by** a tester of restores. The original went on acknowledging takedowns, although the manual says that it
acknowledges no command, it adopted the other cluster's removals, and its `gc` deleted the other's active version.

**Cause.** Only the log of tables records which cluster wrote it, and blocklist commands did not read that log.

**Fix.** The leader reads it before it updates or reconciles the list, which `gc` does too, and refuses if a recovered cluster has written to it. A process of
the original that restarts still reads the newest list in the store, so a drill needs a copy of the store.

**Cost.** One more listing of the store per blocklist command, and one every 5 s.

**Test.** `test_recovery_on_the_same_store_stops_the_takedowns_of_the_original`.
