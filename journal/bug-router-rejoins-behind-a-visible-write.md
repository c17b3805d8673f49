# A router with a new lease answers without a visible write

**Found by** CI, once, in the fault scenario `ivf`. A zone was paused for 9 s. A write was reported visible meanwhile, without the zone's router, whose lease had
expired. 155 ms after the zone resumed, `status` listed that router again and it answered without the write.

**Cause.** The router registered again within milliseconds, and nothing tied its registration to the writes that it had missed. Its position stayed at that of the
zone's nodes, which had resumed behind too and are left out only after 150 ms. If the router reaches only such nodes, it holds a lease and stays behind without limit.
The leader had two related gaps: it took the routers from its last decision, which lacks one that has just registered, and a deposed leader was stopped only by its clock.

Activations do not have the mistake, because a router's registration is conditional on the table that it has loaded. Takedowns do not rely on leases: nodes enforce them, and a
node without a lease stays awaited.

**Fix.** Visibility now has the shape of an activation. Once the known routers have confirmed, the leader writes the entry to the etcd key `visible-point`, conditional on
its leader key. It then asks the routers that registered before that revision. A router reads the key, makes it a lower bound of its queries, and registers
only if the key is unchanged. It drops the bound if its log shows that a restore has lost the entry.

**Not chosen.**

- Registering only after the log follower has caught up. A write between that and the registration is still missed, and a router could not register while the leader and the store are down.
- Writing the key before the routers confirm. A router that registers during a large write would fail its queries until the nodes have applied it.
- Leaving a router that is behind out of `status`. That hides the symptom from the check.

**Cost.** One etcd write for each entry that is reported visible; concurrent requests share it. One more read in a router's registration, which is repeated if the key changes
within that round trip. A router that has a lease and reaches only nodes that are behind now fails queries, as one that kept its lease always did.

**Tests.** `test_router_that_registers_again_answers_with_the_writes_that_it_missed` fails without the fix on every run. `MemberTest.RouterRegistersOnlyWithTheCurrentVisiblePoint`,
`LeaderThreadsTest.VisiblePointOnlyRisesWithinTheLogAndListsEveryEarlierRouter` and `PinningTest.AdoptedVisiblePoint*` cover the parts.
