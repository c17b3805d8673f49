# A server that was killed just after a restart did not answer with only the store

**Found by** CI, as an intermittent failure of `test_killed_servers_restart_with_only_the_store_after_an_earlier_stop`.

**Causes.** The routing table is saved in the background, so the disk can hold either of two outdated ones:

1. The table lists the node's earlier stop. The rejoin gate adopted that stop again, although the disk recorded the rejoin, and waited for a
   controller or a peer. It now ignores a stop whose incarnation the disk knows.
2. The table is from the moment in which the restarted node reported cold replicas, so none of them is routable. With the first fix alone, 1 of
   18 runs still failed. A process that starts without etcd now routes to the repairs of its saved table. A node refuses a replica that is not warm.

**Rejected.** A wait in the test hid the bug, and is removed. Readiness that waits for a saved table has a race, because the table for a cold report can
arrive after the node is warm, and it would keep a node unready without a controller.

**Result.** 60 of 60 runs pass at a load average of 60 to 95.

**Tests.** That test, `test_server_killed_right_after_a_restart_answers_with_only_the_store` and `MemberTest.RepairsOfTheSavedTableAreRoutableOnlyWithoutEtcd`.

**A later failure of the second test** was its client's. A router that is not ready closes the connection, so that stock clients try another address. The test's grpcio channel then
did not connect again within 10 s, while a new channel was answered at once. At a load average above 100, 40 of 120 runs failed. With a new channel for each attempt, and the same 10 s, 40 of 40 pass.
