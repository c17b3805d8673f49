# A restart applied an update that had preceded the item's creation

**Found by** a tester of the fixes for late writes, with a fuzzer that restarts a node from a checkpoint. It was a regression of [those fixes](late-writes.md).

**Cause.** A build records the changes of an item that its export omits, and kept updates from the time in which the item was absent. It relied on a node
applying them to an absent item. In a replay from a checkpoint, a later write has already created it.

**Fix.** The build drops such an update.

**Test.** `test_update_before_the_creation_of_an_omitted_item_stays_void_after_a_restart`.
