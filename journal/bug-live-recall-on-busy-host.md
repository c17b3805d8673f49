# Live recall stopped on a busy host

**Found by** a reviewer, from a test that failed beside busy loops: `status` gained one round of samples in 40 s, and
kept showing its old mean. `compare` has the same dependence.

**Cause.** Exact searches ran under `SCHED_IDLE`, which gets 0.3% of a busy core, and a thread cannot leave that class.

**Fix.** They run at nice 10, like other background work. Their pauses and `--live-recall-cpu-share` still bound their
CPU time. A starved search also no longer holds a replica that a rollout has to free.

**Cost.** An exact search now takes about a tenth of a core from a busy query thread while it runs. The effect on the
latency of queries was not measured.

**Test.** `test_exact_search_proceeds_without_an_idle_core` in `tests/test_live_recall.py` confines a node to a core
with three busy loops. The search timed out before the fix.
