# A returning process with a lost command stopped the running routers

**Found by** a tester of recent fixes. After a restore of etcd and the store and a new takedown, a router returned with a
lost command and a lost takedown. Every router answered `UNAVAILABLE` until a leader had finished its recovery.

**Cause.** A regression of the fix that keeps lost commands. The process raised the number of its table, so its peers
adopted that table with the lost blocklist. That list lacked the new takedown, so they withdrew their verification.

**Fix.** The renumbered table takes the blocklist record of the table that it replaces. The process still applies its saved
list, and reports the lost takedowns to the leader.

**Without a lost command,** a returning table with a higher number had the same effect. A process that fetches a table
whose blocklist lacks a change of its own now takes the blocklist record from etcd, if that has such a change too. Its own
record is no evidence, because it may be the lost one.

**Cost.** One read of etcd in that case. If etcd is down too, routers still stop until the merge, rather than return a
blocked item.

**Test.** `tests/test_lost_takedowns.py::test_returning_router_does_not_stop_the_running_one`.
