# A query with over 4 MiB of excluded string ids timed out

Found by a tester of the recent fixes. A query that excluded its best 60,000 ids of 102 bytes and returned 16 text
attributes exceeded its timeout of 5 s. Release 461bbe2 answered in 0.56 s.

**Cause.** Since the fix of [unbounded replies](bug-unbounded-replies.md), such a query's passes grew only to 100 hits.
Nodes get the first 4 MiB of exclusions, so the other 20,000 ids took about 200 passes, each of which resent 4 MiB.

**Fix.** A pass also doubles while the largest reply of the last one is smaller than the exclusions in its sub-query.
The query now takes 0.41 s. Cost: its replies, which are outside the reply window, can grow to about twice the size of
the exclusions sent, and further if later hits have longer values.

**Test.** `test_passes_grow_if_nodes_get_only_part_of_the_exclusions` allows 8 further passes; there were 37.
