# Unblocking one id exposed another (W2)

**Found by** a tester of release 0.2.0. A router without a lease returned a blocked item after the removal of an
unrelated id.

**Cause.** After a removal, a node dropped its whole list until it had loaded the new one.

**Fix.** A node omits its list only for a router that has [loaded a later removal](takedowns.md).

**Cost.** One field in a sub-query.

**Test.** `test_removal_exposes_no_other_item_on_a_router_without_the_list`.
