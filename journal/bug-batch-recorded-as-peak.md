# One batch was recorded as the day's peak

**Found by** a tester of the operator's tools. After one batch of 10,000 queries on a cluster at 50 QPS, the capacity gate
rejected the next model for 24 hours.

**Cause.** A batch's queries all count in the second in which it ends, and the peak was the highest such rate. Bulk calls
take only spare capacity, and nodes already left them out of their CPU time.

**Fix.** Routers report the rate of bulk calls, and the peak omits it.

**Cost.** The capacity checks do not protect traffic that consists of bulk calls.

**Test.** `tests/test_peak_load.py`.
