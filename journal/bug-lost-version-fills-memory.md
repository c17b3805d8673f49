# A rollback from a lost full version was refused for lack of memory

- **Found by:** a tester of the operator's tools.
- **Symptom:** The nodes and the store had lost the active version. `rollback` failed with "does not fit in index
  memory", even at 2.1 times the steady memory, while the nodes held no bytes and answered no query.
- **Cause:** A failed replica keeps its memory in the plan, because its node retries it, but does not count as a replica.
  Repairs placed the lost version on one node after another, and nothing could evict those assignments.
- **Fix:** An outgoing segment that has failed and is warm on no node is planned as warm, and has a claim to one replica,
  so it is not repaired, and the others are evicted. Routing and activation still read the reports. A first attempt kept
  `--min-replicas`, which the scattered assignments left no room for at 1.4 times on 12 nodes.
- **Cost:** While another version is staged, such a segment is retried only where it failed.
- **Test:** `test_rollback_from_a_lost_version_fits_in_rationed_memory`.
- **Open:** That test hung once, and left no logs. Over 40 runs on a loaded machine, 15 with random pauses and 300 random
  orders of failures in the core's model did not repeat it. It does hang if one of three servers dies during the rollback.
  The claim to one replica probably explains that: each of the other two needs 1.5 times its steady memory. Without the
  claim, an evicted segment no longer counts as lost, and would be repaired again.
