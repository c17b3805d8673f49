# A change of leader listed the whole log

Found by a tester of the system's limits. Writes stopped for a time that grew with the entries that `gc` had not deleted.

**Cause.** The leader, and each follower without a leader, listed all of `log/` to find entries beyond a gap. Those
followers also read and parsed every entry since the checkpoint, at each poll that found a new one.

**Fix.** Listings start after the checkpoint, or after the follower's end, and a follower reads only what it lacks.

A directory cannot be listed from a key, so [its end is probed](log-end-search.md).

**Cost.** In a directory, each search for the end looks up about 2,200 names.

**Test.** `test_start_lists_no_entry_that_the_checkpoint_replaces` in tests/test_live_backups.py.
