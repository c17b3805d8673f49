# Every refresh was refused after a merge

**Found by** a tester of the fixes to `restore`. A refresh was rolled out between a store's restore and the merge of a returning server. Every later
refresh of other shards failed with "export it again", which did not help.

**Cause.** A rollout refuses an export position that a merged fork also had, because it is ambiguous. The check included the positions that a
refresh inherits from the active version, which were admitted before the merge, and for which the merge has accounted.

**Fix.** The active version's positions pass in a version of the same build, and in a rebuild. The version's own log point must still be in the log.

**Cost.** After a merge, such a rollout reads the active manifest once more.

**Test.** `test_refresh_inherits_a_position_that_a_merged_fork_also_had`.
