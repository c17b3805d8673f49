# A full node drops merged lists that are in use

Found by reading the merge planner. It remains open, as `MergePlannerTest.AFullNodeKeepsItsListsInUseAfterASmallEviction`.

**Cause.** The lists of a group are one allocation. Evicting one of its segments frees none of it, although the controller's planner counts that share as free.
The segment that takes its place then has no memory for its own lists, and the group's new lists do not fit beside the old ones. With the peak hour's sizes, that needs a
node that is filled to its limit and evicts under a quarter of a group, as in a refresh with almost no spare memory.

No order of merges on the node avoids it, and none of these was built:

| Option | What it costs |
|---|---|
| Keep the old lists, as the test asks | The new segment never gets lists. With four segments, queries then cost about five times as much for good, instead of 16 times during one merge. |
| Withdraw the node while it merges | Its shards have only `--min-replicas` at that time, and its mirrors merge too. |
| Evict a quarter of the group at once | The capacity of a full rollout's wave, in every such refresh. |
| Allocate the lists by ranges of cells, and replace one range at a time | Nothing at run time, but the slots of the filter index, of blocked rows and of every scan would have to follow. This is the fix to build. |
