# A returning router served a takedown from after a restore

**Found by** a tester of recovery. A router held a list that a restore had lost, with a higher sequence number and a
removal. It returned an item that the restored cluster had blocked, until the leader merged the lists.

**Cause.** The router and the recovering leader both took the higher sequence number as the later list, and the router's
count of removals made the nodes drop theirs.

**Fix.** Both compare the histories. A list that lacks the latest change of the cluster's or the store's is not verified,
and a recovery does not prefer it.

**Cost.** That router answers nothing until the merge. A starting process reads one more record.

**Test.** `tests/test_lost_takedowns.py::test_returning_router_keeps_a_takedown_from_after_the_restore`.
