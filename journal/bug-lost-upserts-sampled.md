# A stale export undid upserts that were not in the sample (L1)

**Found by** a tester of release 0.2.0. A stale refresh undid upserts in most shards. Deleted items returned when the
deletions repeated absent ids, or after a newer full version.

**Cause.** The check read a bounded sample of the changes, and a full version reset it.

**Fix.** Each upsert logs every change, and the logs outlive full versions
([design](lost-upserts.md#from-a-sample-to-a-complete-log)).

**Cost.** A digest per row in the store, and logs for 7 days.

**Tests.** `tests/test_lost_upserts.py`.
