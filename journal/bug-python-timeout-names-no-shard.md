# A timeout in Python often names no shard

**Found by** a tester of the clients. With a node that delayed its replies by 400 ms and `timeout_s=0.2`, 8 of 10 errors
were grpcio's own "Deadline Exceeded". `lockstep search` named the shards.

**Cause.** The gRPC deadline equals the request's `timeout_ms`, so the client's timer races with the router's error. The
C++ client waits 50 ms longer.

**Options.** The router's error can arrive in time only if the client's deadline is later than the router's.

- A shorter `timeout_ms` fails searches that would have finished within `timeout_s`.
- The router could send the late shards as initial metadata shortly before the deadline. That needs a timer per call, and a second
  kind of response, for the sake of a message.
- A later gRPC deadline fails no search, but makes a call outlast `timeout_s` when a router hangs. It was first rejected for that.

**Fix.** The later deadline, by a tenth of the timeout and at most the C++ client's 50 ms, so a short timeout keeps its meaning. With a
longer round trip than that, the error is still grpcio's.

**Tests.** `tests/test_python_timeouts.py`.
