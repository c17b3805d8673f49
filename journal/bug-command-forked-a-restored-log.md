# A command forked a restored log while all servers were paused

**Found by** reading the fix for [writes at held positions](bug-leader-reused-held-positions.md). A takedown or a command could
still be a term's first entry. The servers then diverged, and the merge left out rollouts whose exports had the reused positions.

**Cause.** Commands must work without any server, so they waited for none.

**Fix.** A stopped process refuses the survey's connection, and a paused one lets it time out. If one has timed out and none has answered, commands
wait, and then exit with 75. `status` says meanwhile that its table may be outdated. The new test showed that the survey had never recorded a
timeout, because the call's own deadline is shorter than the survey's. So writes had not waited for a silent process with a lease either.

A recorded history once showed a deleted alias for 7 s after a restore. The trace is gone. Two paths can give that: the one above, and a
leader that cannot open the log showing etcd's table although the log's is newer. It now shows the newer one.

**Cost.** If a new leader reaches no server and a host is silent, no takedown is stored until one server answers. The servers could
otherwise have read it from the store.

**Tests.** `test_command_takes_no_position_that_a_paused_server_holds` and `test_status_lists_no_deleted_alias_after_a_restore_of_etcd`.
