# After a restore of the store, every later full rollout was rejected

**Found by** a tester of recovery. The backup lacked one upsert, and each nightly version then needed
`--discard-upserts`, which also discards new upserts.

**Cause.** The table kept the lost log for 7 days, and an unreadable log fails the check.

**Fix.** `--discard-upserts` records the logs that are lost, and later checks omit those while they stay lost.
The active version's log is never omitted: a tester showed that an aborted rollout otherwise left it unprotected.

**Cost.** One more read per log, only if one is lost.

**Test.** `test_a_lost_upsert_log_is_discarded_once` in `tests/test_store_restore.py`.
