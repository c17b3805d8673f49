# A rolling restart while the store hung left the routers unready

**Found by** a reviewer, and reproduced with a paused MinIO.

**Cause.** A node asks the others for their verified blocklist only after 5 s without an answer of the store, but was
ready at once. A rolling restart thus stopped every node that had verified its list, and a starting router found none.

**Fix.** A node is unready until it has verified its list, or the store has failed and the other nodes have had 2 s.
Waiting without a limit was rejected, because nodes must be able to restart without the store.

**Cost.** A node becomes ready up to 2 s later while the store fails, and 7 s while it hangs.

**Test.** `test_rolling_restart_completes_while_the_store_hangs` in `tests/test_takedown_partitions.py`.
