# A recovered cluster on the same store shared its blocklist with the original

**Found by** a tester of restores. The original went on acknowledging takedowns, although the manual says that it
acknowledges no command, it adopted the other cluster's removals, and its `gc` deleted the other's active version.

**Cause.** Only the log of tables records which cluster wrote it, and blocklist commands did not read that log.

**Fix.** The leader reads it before it updates or reconciles the list, which `gc` does too, and refuses if a recovered cluster has written to it. That
left the original's restarted servers taking the other's list. They now make the same check, and verify their list with a
running node. A recovered cluster saves its table before any list, so the check cannot miss it. The leader's message
used to advise deleting only the tables, after which it would have adopted the other's list; it now names all of
`control/<cluster id>/`.

**Cost.** One more listing of the store per blocklist command, and one every 5 s. If all nodes of the original restart,
its routers are unready until that directory is deleted.

**Tests.** `test_recovery_on_the_same_store_stops_the_takedowns_of_the_original`,
`test_recovery_on_the_same_store_keeps_the_takedowns_of_the_original`.
