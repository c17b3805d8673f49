# `blocklist remove` returned before the item was back (W7)

**Found by** a tester of the control plane: with nodes that got etcd's messages 300 ms late, an `exact` answer lacked the item
after the command's exit.

**Cause.** The command waited only for the routers, and a node with the old list still omitted the item.

**Fix.** A sub-query carries the removal count of its router's list, and a node with a lower count leaves the filtering to that
router. [The entry on takedowns](takedowns.md) compares the options.

**Cost.** Until the node has the new list, a query with a blocked hit takes a second round.

**Test.** `test_node_that_cannot_load_the_list_hides_no_unblocked_item` in `tests/test_takedowns.py`.
