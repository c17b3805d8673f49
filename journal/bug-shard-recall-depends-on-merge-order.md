# A shard's recall depended on its index in the merged lists

A tester of the index put the twelfth of 600,000 really trained rows with the highest norms into the last of 12 assigned shards. The build reported a worst shard of 0.865, and one node
served it at 0.812 for k = 30 and 0.833 for k = 300, below the gate of 0.85. As shard 5 the same rows had 0.842 and 0.852. No release had the bug.

**Cause.** `ad59807f` grouped the rows of a long band by segment, so that [a sub-query of some shards could skip blocks](ivf-partial-sub-queries.md). A search rounds its last band up to a
whole block. Those extra rows had been the best of the next band, from all shards, and now all belonged to the first or the last segment. Calibration merges all shards in their order, so it
overrated those two, and stopped at cheaper parameters if one was the worst. A node merges other shards in another order. Only the mean recall had been measured, and its loss of 0.0005 accepted.

**Fix.** The commit is reverted, and a list is in priority order again. [Two other groupings](ivf-partial-sub-queries.md#grouping-by-segment-which-was-reverted) repaired the shard, but not
the mean of existing versions. The last shard's recall with 6,000 other queries, each program building its own version:

| Program | Build reports | 1 node, k = 30 | k = 300 | 4 nodes, k = 30 | k = 300 |
|---|---|---|---|---|---|
| `752d0813` | 0.863 | 0.846 | 0.849 | 0.868 | 0.874 |
| Grouped | 0.865 | 0.812 | 0.833 | 0.829 | 0.848 |
| Reverted | 0.863 | 0.846 | 0.849 | 0.868 | 0.874 |

On one node this shard is at the gate, within the standard errors of 0.006 and 0.002, as it was before. The shard gate has no term for the sampling error, and a single node plans for itself.

**Cost.** A sub-query of 2 of a node's 6 shards takes 115 to 125 µs instead of 61 to 108, on a shared machine. It took 118 to 144 at `752d0813`.

**Test.** `MergedListsTest.BlocksDoNotDependOnTheOrderOfTheSegments` merges three segments in every order. With the grouping, up to 19,000 of 20,000 rows changed their block.
