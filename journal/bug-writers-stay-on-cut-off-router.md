# Writers stayed on a cut-off or paused router

Found by a tester of the connectors. A write spent its whole timeout on a router that could not reach the leader, and a
Kafka consumer applied nothing for minutes. A new Python client waited 20 s for a paused router.

**Cause.** A router waits for a leader until the call's deadline. Python had gRPC's default connection timeout.

**Fix.** A client with several routers sets `leader_timeout_ms` to 1 s, after which a router without a connection to a
leader answers `UNAVAILABLE`. A shorter deadline for each attempt would also end slow writes that are making progress.
Python's connection timeout is 3 s, as in C++.

**Cost.** During an election, a client sends its request again each second.

**Test.** `test_write_leaves_a_router_that_cannot_answer` in tests/test_write_clients.py.
