# One large reply stalls a router's other queries (open)

Found by a tester of the query path. A query with k = 10,000 and 16 attributes of 256 bytes has a reply of 41 MB. Ordinary
queries on that router waited 450 to 980 ms on a loaded machine, and at most 31 ms on another router.

**Cause.** The reply is one frame. A profile shows copies and page faults, about equally on the node's and on the router's
event loop, and no single dominant step. The bulk window bounds the number of queries, and not the size of one.

**Not fixed.** Removing one copy would not suffice. The values must be fetched in parts of bounded size, once the hits are
selected, which needs a new kind of sub-query. That was not attempted.

**Test.** `test_large_attributes_are_fetched_in_parts`, which is expected to fail.
