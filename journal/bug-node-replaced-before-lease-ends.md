# A takedown was confirmed by the replacement of a node that a router still used

**Found by** a tester of recorded histories. A router and a node were cut off together, and the node was replaced under
its name within the router's lease.

**Cause.** Only routers without a lease were marked as possible users of the replaced node.

**Fix.** A router is marked until it reports a table from after the replacement.

**Cost.** Up to one more table write per router when a node changes its address.

**Test.** `BlocklistConfirmationsTest.NodeThatIsReplacedBeforeTheRoutersLeaseEndsConfirmsNothing`.
