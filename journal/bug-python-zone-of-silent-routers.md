# Python queries failed while a zone with three or more routers hung

**Found by** a tester of the clients. With 4 of 12 servers paused, new clients failed 4 of 1,419 queries, and clients
without hedging 22 of 751.

**Cause.** A silent router is left after a third of the timeout, so a call without hedges had only three attempts.

**Fix.** After its third attempt, a call spends tokens on further ones, until it has tried over a third of the routers.
Shorter waits without tokens were rejected: they would multiply the load on a cluster that is slow as a whole.

**Cost.** Up to 5% more attempts, within the existing budget. With 48 routers that are all silent, 100 calls make 454 attempts in
place of 357. A client that has no token left still has three attempts.

**Tests.** `test_new_client_survives_a_silent_third_of_the_routers` and
`test_budget_limits_attempts_when_many_routers_are_silent`.
