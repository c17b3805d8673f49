# `abort` returned before the routers applied it

Found by a tester of the control plane. A router that got etcd's messages 300 ms late announced the aborted version, and
answered from it, after the command's exit.

**Cause.** The command returned with its table write.

**Fix.** It waits until every router with a lease reports that table. One that does not within 5 s loses its lease, as
after an activation. Nodes are not awaited.

**Cost.** `abort` takes one round of reports, and up to 5 s beside a stalled router.

**Test.** `test_abort_waits_for_each_router_with_a_lease` in tests/test_command_guards.py, and
`CommandsTest.RouterThatDoesNotConfirmAnAbortLosesItsLease`.
