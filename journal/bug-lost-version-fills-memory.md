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
- **Second fix:** The rollback hung if one of three servers died, because each of the other two then needs a whole version
  and half of the lost one. Dropping the claim alone made the planner repair each evicted segment again, since only a
  failed replica marked it as lost. The leader now remembers a failure until some replica is warm, and the claim yields to
  `--min-replicas`. A new leader learns it again from one repair.
- **Probable cause of one earlier hang:** during its retry a failed replica is `FETCHING`, so its segment was not lost for
  that moment. It was never reproduced; the remembered failure covers it.
