# Clients took the epoch of a router that was cut off

Found by a tester of the clients. With one of two routers cut off, `encode_and_search` stayed on the previous version and
returned deleted items, `get_epoch` went back to an older epoch, and `watch_epoch` never left that router.

**Cause.** Only searches carried `min_epoch`. Any `GetEpoch` reply replaced the cached state, and the stream of a router
that is cut off stays open and idle.

**Fix.** A `GetEpoch` reply below `min_epoch` counts as `UNAVAILABLE`, and so causes a failover. The check is in the
clients, so it also works with older routers. The cache never goes back. An idle watch polls the routers in turn each
second, yields a higher epoch, and leaves a stream that is behind.

**Cost.** One `GetEpoch` per second and watch, and a thread per blocking watch. States of one epoch have no order, so a
watch on a router that is cut off misses changes of `next` and `previous` until the next activation.

**Test.** `tests/test_python_epochs.py`.
The C++ client's `GetEpoch` had the same fault and has the same check: `GetEpochReturnsNoEpochBelowThatOfAnAnswer`.
