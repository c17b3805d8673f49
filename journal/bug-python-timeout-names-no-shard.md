# A timeout in Python often names no shard

**Found by** a tester of the clients. With a node that delayed its replies by 400 ms and `timeout_s=0.2`, 8 of 10 errors
were grpcio's own "Deadline Exceeded". `lockstep search` named the shards.

**Cause.** The gRPC deadline equals the request's `timeout_ms`, so the client's timer races with the router's error. The
C++ client waits 50 ms longer.

**Open.** The router's error can arrive in time only if the client's deadline is later than the router's. Neither way to
that was implemented:

- A later gRPC deadline makes a call outlast `timeout_s` whenever a router hangs.
- A shorter `timeout_ms` fails searches that would have finished within `timeout_s`, by a margin that must cover an
  unknown network delay.

Both harm callers for the sake of a message. docs/python.md says what a caller gets.

**Test.** `tests/test_python_timeouts.py::test_timeout_names_the_shard` is expected to fail.
