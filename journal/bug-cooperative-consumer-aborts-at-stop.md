# A consumer with `cooperative-sticky` sometimes aborted when it stopped

Seen by a tester of the connectors. It repeats if SIGTERM arrives between the first JoinGroup response and the first
assignment.

**Cause.** In librdkafka 2.0.2, the JoinGroup response sets `rkcg_assignor`, and only an assignment creates its state.
`rd_kafka_cgrp_destroy_final` passes the null state to `rd_kafka_sticky_assignor_state_destroy`, which asserts. The
library's changelog has the fix as #4381.

**Fix.** Such a consumer closes its client, and exits without destroying it.

**Cost.** None: the process ends.

**Test.** `test_cooperative_consumer_stops_before_its_first_assignment` in tests/test_ingest_kafka.py.
