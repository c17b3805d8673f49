# An active version that no node could load blocked its own rollback

**Found by** a tester of recovery. A backup had the activation of an upsert but not its blobs. After the recovery no
query was answered, and `rollback` to the intact base waited for ever. After a restore of etcd, the same cause got an
intact held version rejected.

**Cause.** A node loads a shared segment through the active version's manifest, and kept that failure by segment. The
rollback waited for a serving replica of that segment.

**Fix.** A rollback does not wait for a shared segment that the active version cannot serve either, and a node forgets a
failure when the segment's manifest changes.

**Tests.** `test_rollback_from_an_upsert_that_no_node_can_load` in `tests/test_store_restore.py`, and
`ReconcilerTest.FailureUnderOneManifestDoesNotCountForAnother`.
