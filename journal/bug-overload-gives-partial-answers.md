# Overload gives partial answers with a short timeout

Open. Found by a tester of load, on two nodes of one core on a shared machine, with `allow_partial` and a timeout of
30 ms. At 1.05 to 3 times the capacity, 11 of about 850 answers were partial, and 6 of about 600 before the speed work.
None was at half of the capacity, or with a timeout of 50 ms or more. The answers list their missing shards.

**Cause.** `Dispatcher::GetAbandonTime` abandons a node that has not answered a ping for half of the remaining time,
which is at most 15 ms here. The event loop of a saturated or preempted node can be that late. This was inferred from the
code and reproduced in virtual time; the real runs were not traced.

**Fix.** None was tried. The router could wait until just before the deadline for a node that has answered recently and
has the only replica left, or return an overload error if that node's last replies reported a long queue.

**Test.** `DispatcherTest.SaturatedNodeThatRepliesWithinTheTimeoutCausesNoPartialAnswer`, an expected failure.
