# A running batch returned a blocked item (W8)

**Found by** a tester of the query path: a batch of 10,000 queries returned the item 10 s after `blocklist add` had exited with 0.

**Cause.** A call pins its routes, and with them the blocklist. The router confirmed a list when new calls used it.

**Fix.** Before a call ends, the engine compares its list with the current one, and runs the requests whose responses hold a
blocked item again, on the pinned version. The router reports the lowest sequence number of its threads. Restarting the whole call
was rejected, because frequent takedowns would starve a long batch; so was waiting for it, which would fail the takedown.

**Cost.** One hash lookup per hit, on the event loop, for each call that spans a change of the list. A response that is complete may
still be in a buffer or the network when the command exits.

**Test.** `EngineTakedownTest.RunningCallOmitsTheItemAndKeepsItsEpoch`.

## While the response was encoded

A tester of histories got items whose takedown had exited up to 1.1 s before the first byte of a batch of 3 million hits. The router
confirmed a list while earlier responses were still queued for a bulk thread. It now reports the sequence number that such a response
was checked against, until the connection has it. A takedown therefore waits for that encoding. A router without a lease is not waited
for. `EngineTakedownTest.ConfirmsNoBlocklistBeforeEarlierResponsesAreSent` shows it.

## After a pause or a partition

The same tester paused a router during a query, or cut it off during a partial one. The nodes confirmed a takedown in its place, and it
later answered from the replies that it already had. A call that spans 2 s without a frame now repeats one request. Those replies
announce the nodes' list, which repeats the other requests if needed; without a node the call fails. While calls run, a router pings
nodes after 500 ms of silence. A query whose timeout passed during the pause now fails.

`EngineTakedownTest.RepliesFromBeforeAPauseReturnNoBlockedItem` and `RouterThatIsCutOffSendsNoPartialAnswer` show the fix.

That fix always repeated the first request, and a tester of the router saw a batch fail because its timeout had passed. The request with
the latest deadline is now repeated. `EngineTakedownTest.PauseRepeatsNoRequestWhoseTimeoutHasPassed` shows it.

## A router without a lease

A tester of the router paused one while it encoded 3 million hits. The nodes confirmed a takedown in its place, and the response with the
item started 2.7 s later. A router that had lost its lease earlier needed only a slow encoding, or a pause below 2 s.

**Fix.** A call with a large response stays in the engine while it is encoded, so it still hears the nodes. If the encoding took over
1 s, the call is checked again, and encoded again if a request was repeated. A response thus rests on a frame that is at most 3 s old, and
a takedown waits that long after the nodes have confirmed for a known router.

**Cost.** Up to 2 ms for each response above 2 MiB, and a second encoding after a takedown or a pause. A takedown takes 3 s more while
a known router has no lease.

**Tests.** `EngineTakedownTest.SlowlyEncodedResponsesAreCheckedAgain`, `test_router_that_is_paused_while_it_encodes_omits_the_item` and
`test_router_without_a_lease_omits_the_item_after_a_short_pause`.

## A router that no leader knows

A tester of the router paused one that had never reached etcd, or that `remove-node` had removed, for under 3 s. The takedown did not wait
for it, and it returned the item. Encoding a large response had the same effect.

**Fix.** Each node reports the routers that are connected to it, or were within the last 3 s. One that has not confirmed counts like a known
router: the takedown needs every node, and then waits 3 s, or else names its peer address and exits with 75. A shorter limit in the router
was rejected, because a pause after a node's reply can be as short as the command.

**Cost.** A node writes its report when a router connects or leaves. A takedown takes 3 s more beside such a router, also one that left in
the last 3 s. Nodes of earlier releases report no routers.

**Tests.** `test_unknown_router_omits_the_item_after_a_short_pause`, `BlocklistConfirmationsTest.RouterThatOnlyANodeNamesNeedsEveryNode`.

## No fix exists for a pause after the last check

Suppose that a router has checked a response and stops before its write. The command hears nothing from it, as from a router that has died.
If the command ever exits with 0 beside a silent router, this one can resume afterwards and write, since no instruction both reads a clock
and sends. If it never does, one dead router fails every takedown. Even that is not enough: a response that was written before the router
confirmed can stay in the network for any time, and the client sees the same bytes at the same moment in both cases. Only a client that
asks again after it has received a response could tell, and its own pause after that has the same effect. Such a call began before the
command ended.

## An unknown router whose node has just restarted

A tester of the nodes' reports paused an unknown router for 0.5 s, and restarted its only node in the pause. No report named the router,
so the takedown exited at once, and the running call returned the item.

**Fix.** The leader records when it last saw a node lose its report or restart. A takedown ends no sooner than 3 s after that, when the
replies of the previous process have expired.

**Cost.** A takedown in those 3 s waits for their rest. A new leader does not know of a restart before its term.

**Test.** `test_unknown_router_omits_the_item_after_a_restart_of_its_node`.

## Open: an unknown router whose nodes have no lease

The same tester cut the unknown router's nodes off from etcd. No report then names the router, and new queries return the item.

No fix exists while a takedown succeeds beside a dead node, and a router without etcd answers from any nodes that have its shards. Compare
two runs. In one, a node has died, and no unknown router exists. In the other, that node is cut off, together with a router that started
afterwards. The leader receives the same messages in both, so it exits with 0 in both. That router, in turn, receives the same messages
as in a third run without any takedown, where it must answer with the item.

Giving up the first condition fails each takedown beside one dead node, which [the entry on takedowns](takedowns.md) rejects. The second
could yield to quorums: a takedown would need most nodes, and so would each answer of a router that its table does not list. That fails
queries during an outage of etcd and misses a router that has not learned of its removal, so it was not built.

**Test.** `test_unknown_router_of_nodes_without_a_lease_fails_a_takedown` is an expected failure.

## Open: a removed router that is silent

The same tester found that, with a node down, takedowns exit with 75 after `remove-node` of a silent router, until the nodes close its
connections after 30 s of silence.

That router may only be paused, and the node only cut off. If it resumes and reaches that node alone, it returns the item. Ignoring
removed routers, or closing their connections sooner, would confirm more takedowns in that state, so the wait stays. The command's
message now names it.

**Test.** `test_removed_silent_router_does_not_fail_a_takedown_beside_a_dead_node` is an expected failure.
