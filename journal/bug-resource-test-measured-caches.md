# The test of resources over 400 cutovers failed without a leak

**Found by** a run on a fresh machine: a controller grew by 5.2 MB, against a limit of 4.2.

**Cause.** It compared two readings of the resident set, which the allocator's caches move by up to 5 MB. Without them,
no process grew by more than 170 kB in 200 cutovers.

**Fix.** The test turns the caches off, and allows every process 2 MB in the second half. A planted leak of 20 kB per
cutover fails it, with a growth of 5.3 MB. A [reviewer](fault-audit.md) who did not write it restored its bound on
threads.

**Test.** `test_resources_are_flat_over_cutovers` in `tests/test_node_resources.py`.

**Under load.** Twenty runs on c8d2eca shared 8 cores, and ten passed. In the other ten a process aborted or a command hung within the same
minute, in which the machine had reached its limit of 32,768 threads. No run exceeded a bound.

Of ten further runs on loaded cores, two failed because one node had gained 9 and 11 threads, most of them in the first half. In 30 nodes
that were then watched by thread name for five minutes, only gRPC's own pools grew: its executor to 7 threads, and its timers and pollers by
at most 3. The executor grows when its threads are delayed, up to two per core, and never shrinks. The test now holds it to that limit, and all
other threads to the same 8 as before. The failed runs recorded no names, so that cause is likely, not proven.
