# A controller died of SIGSEGV just after it had accepted a rollout

**Found by** CI, once, in `test_resources_are_flat_over_cutovers[400]`: the controller died within 40 ms of answering
`StartRollout`. There was no core file.

**Cause.** Each admin call has its own thread, and a validation uses oneTBB. When the last thread that has used oneTBB
ends, the library shuts its workers down, so the controller started and detached one per core for every rollout.
glibc's `pthread_detach` reads the thread's descriptor after it has marked the thread as detached. If the worker has
exited and its stack is unmapped by then, the process dies
([oneTBB issue 1758](https://github.com/uxlfoundation/oneTBB/issues/1758)).

**Evidence.** The crash did not recur in 233 fresh clusters with nine rollouts each, nor in 7,200 dry runs, so the
cause is inferred from the timing. The controller had no worker left after a validation. A ten-line program with the
same use of threads, and with glibc's stack cache off, died of SIGSEGV in one of twelve runs of 100 to 200 s, and in
none of six with the handle. The kernel logged that fault inside `pthread_detach`. The controller's own fault address
is unknown, so the cause is likely but not proven.

**Fix.** The controller holds a `task_scheduler_handle`, so its workers live as long as the process. Nodes use oneTBB
only in an arena without workers, and commands use it from the main thread. The test harness now fails any test in
which a process dies of a fault signal, which it used to notice only if a later command failed.

**Cost.** Up to one idle thread per core in a controller.

**Test.** `test_controller_keeps_its_workers_between_validations` in `tests/test_node_resources.py`.
