# Pending items were loaded past the memory limit

Found by a tester of memory limits. A rollout with 18,500 pending items took a node to 34.6 MiB under a limit of 32 MiB, and a deletion was then refused.

**Cause.** A node applied a version's pending items before it counted the replica's memory, and admitted only the log's changes.

**Fix.** The replica counts from its creation, and pending items pass the same admission as replayed changes.

**Cost.** A rollout whose pending items do not fit beside those of the active version waits for memory, as one whose replay does not fit.

**Test.** `test_pending_items_load_within_the_index_memory_limit`.
