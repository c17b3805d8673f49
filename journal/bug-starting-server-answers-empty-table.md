# A starting server told a recovering leader that it had no table

**Found by** a tester of the operator's tools. After a restore of etcd and the store, a takedown was lost although every
server had its disk.

**Cause.** The peer service starts before the saved table is loaded, and answered with an empty one meanwhile. The leader
asks each address once.

**Fix.** It answers `UNAVAILABLE` until the table is loaded.

**Cost.** None.

**Test.** `test_starting_server_does_not_answer_the_leader_with_an_empty_table` in `tests/test_etcd_loss.py`.
