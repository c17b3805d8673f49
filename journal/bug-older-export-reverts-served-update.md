# A build from an older export reverted served updates

Found by a tester of the fixes for late writes.

**How it showed.** A faulty export omitted an item, and a build from an older export restored it. The item lost the price and the tag that were written before a vector with `create_if_absent`.

**Cause.** The row was new to the active version, and a node reverted it at a creation of any epoch up to the build's. In an earlier epoch, another version had served the item.

**Fix.** Only a creation in the build's epoch reverts a row. The build itself decides the earlier ones, from the versions of their time. It costs nothing.

**Test.** `test_build_from_an_older_export_keeps_the_served_updates_of_a_restored_item`.
