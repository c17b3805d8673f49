# A new leader acknowledged writes at positions that running servers held

**Found by** a recorded history, once, after the store and etcd had been restored. A tester of the operator's tools then repeated it: the servers were
paused while the store was replaced, and resumed with a write pending. It was acknowledged at position 5, after one at 54.

**Cause.** The leader delayed its own first entry until it had reached a process, but a write could be that entry. And one process was enough,
although others that held a lease had only missed the survey's timeout of 1 s.

**Fix.** The leader takes writes only after its first entry, and after it has compared the log with the processes. It must have heard from one, and from each
that holds a lease, by the survey or by a new report. It waits at most 10 s for a process that keeps its lease and stays silent.

CI then failed once on an older form of the same mistake: a starting node's first report, sent before it had read its copy of the log, counted as heard.
A report now counts only if it has a log.

**Cost.** A process that dies together with the election of a leader delays writes until its lease ends. Commands [wait too](bug-command-forked-a-restored-log.md).

**Tests.** `test_write_takes_no_position_that_a_paused_server_holds` and `LeaderThreadsTest.FirstEntryWaitsForANodeThatHasReadItsLog`.
