# A batch's error named a later request (Q11)

Found by a review of the manual against the promises. A batch with an unknown item and, after it, a wrong dimension or
k = 0 named the later request. [An earlier fix](bug-request-errors.md) covered only errors of running queries.

**Cause.** Validation and the choice of versions each covered the whole batch before any request ran. A timeout or an
unreachable shard ended the call at once.

**Fix.** Whichever step a request fails in, the requests before it run to their end, and the lowest failed index is named.
Only a router that is still loading a request's version fails the call at once, so that the client can try another.

**Cost.** A batch with an invalid request takes as long as the requests before it.

**Test.** `RequestChecksTest.BatchNamesItsFirstFailedRequestForEveryPairOfErrors`.
