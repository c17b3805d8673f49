# An activation removed the items that were written in the last minute

Found by testers of the clients and of recorded histories. With `--max-missing-vectors` at 0, a version of a new model was activated without 1,000 of 2,000
items, which had just been written in the old space only. Each rewrite restarted that minute. A tester of the core then showed that one entry from a leader whose
clock was a day ahead disabled the gate for that day. A rollback omitted items without saying so.

**Cause.** The gate counted only items whose entry's time was over a minute before the node's wall clock.

**Fix.** It counts every item that the activation would remove, and reads no clock. In the active version's space, it subtracts the items that this version omits
too; otherwise a nightly export would wait for its [pending items](bug-export-loses-item-awaiting-vector.md). `activate` waits for reports that include every
earlier write. `rollback` prints the count.

**Cost.** While writers omit the new space, a rollout waits until they send both vectors, or until `--max-missing-vectors` allows the rest. `activate` can take a
second longer. A write that is acknowledged within a report's delay of the activation is not counted; its item is listed as missing.

**Tests.** `LogStateTest.RolloutWaitsForMissingVectorsOfAnyAgeAboveItsLimit`, `LogStateTest.ActivateWaitsForTheReportsOfAnEarlierWrite`,
`test_missing_vectors_delay_activations_but_no_rollback`.
