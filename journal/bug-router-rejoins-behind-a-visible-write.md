# A router with a new lease answers without a visible write

**Found by** CI, once, in the fault scenario `ivf`. A zone was paused for 9 s. A write was reported visible meanwhile, without the zone's router, whose lease had
expired. 155 ms after the zone resumed, `status` listed that router again and it answered without the write.

**Cause.** The router registered again within milliseconds, and nothing tied its registration to the writes that it had missed. Its position stayed at that of the
zone's nodes, which had resumed behind too and are left out only after 150 ms. If the router reaches only such nodes, it holds a lease and stays behind without limit.
The leader had two related gaps: it took the routers from its last decision, which lacks one that has just registered, and a deposed leader was stopped only by its clock.

Activations do not have the mistake, because a router's registration is conditional on the table that it has loaded. Takedowns do not rely on leases: nodes enforce them, and a
node without a lease stays awaited.

**Fix.** Visibility now has the shape of an activation. Once the known routers have confirmed, the leader writes the entry to the etcd key `visible-point`, conditional on
its leader key. It then asks the routers that registered before that revision. A router reads the key, waits until its position has reached the entry,
makes that a lower bound of its queries, and registers only if the key is unchanged. It drops the bound if its log shows that a restore has lost the entry.

A tester of this fix found two gaps. Beside 16 writers, a router with a round trip of 80 ms to etcd never registered, because the key changes every 50 ms. From its second
attempt on, a router now writes a key under `joining-routers` first, which makes writes wait for it, and drops the condition. And a loss of etcd's data lost the key. The leader now
writes the end of the log there, together with the table that it refills. A router that registers in the empty etcd before that is not bound.

**Reproduction.** With a router and a node paused over three writes of 20,000 vectors, `status` listed the router 123 to 160 ms after they resumed, and its answers were stale until 150 ms.
The scenario's own fault passed 26 times on a shared machine, where the router was slower than its nodes.

**Not chosen.**

- Adopting the bound at once, which was the first fix. After a partition of the control plane, a write can be reported visible while no router has a lease and no node has the entry.
  Every router would then fail queries until the nodes had reconnected.
- Registering only after the log follower has caught up. A write between that and the registration is still missed, and a router could not register while the leader and the store are down.
- Writing the key before the routers confirm. No router could register until the nodes had applied a large write.
- Leaving a router that is behind out of `status`. That hides the symptom from the check.

**Cost.** One etcd write for each entry that is reported visible; concurrent requests share it. One more read in a router's registration.
A router that reaches only nodes that are behind stays without a lease.

**Tests.** `test_router_with_a_new_lease_answers_with_the_changes_that_it_missed` fails without the fix. `MemberTest.RouterRegistersOnlyWithTheCurrentVisiblePoint`,
`LeaderThreadsTest.VisiblePointOnlyRisesWithinTheLogAndListsEveryEarlierRouter` and `PinningTest.VisiblePoint*` cover the parts.
