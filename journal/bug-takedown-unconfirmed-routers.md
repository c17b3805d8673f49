# `blocklist add` exited with 0 beside a router that returned the item (W3)

**Found by** testers of the control plane and of recorded histories, with a router that had restarted without etcd, was replaced
under its name, sat behind a rejecting firewall, or had no lease for 24 hours.

**Cause.** A clean shutdown, a reused name, a refused connection and a day of silence each counted as proof that it did not serve.

**Fix.** Only a report counts, and the port probe is gone. A router stays known until one with its address or its data directory
reports, or `remove-node` names it; a replaced one becomes `NAME@ADDRESS`. Beyond 100 absent routers, one entry stands for the
oldest. An absent router is harmless once every node has the list: nodes omit integer ids, and now flag blocked string ids for a
router with an older list, which asks again without them. Requiring every node always was rejected: one dead node would fail every
takedown.

**Cost.** While a server, or a router and a node, are down, the command takes 15 s and exits with 75, saved and applied everywhere
else. A router that no leader has ever seen is covered only by the nodes that have the list.

**Tests.** `BlocklistConfirmationsTest`, tests/test_takedown_confirmation.py, tests/test_takedown_partitions.py.
