# `GetItems` delayed ordinary searches

Found by a tester of the system's limits. On 2M items with 200,000 distinct tags, ten calls a second raised the p99 of
searches from 6 to 93 ms.

**Cause.** Tags are stored per tag, so the tags of an item take a scan of its segment's. The router judged a call by its
ids alone, and the node ran it on the threads of ordinary searches.

**Fix.** The node estimates the scan from the segments' tag counts. Above about a millisecond, the call continues as bulk
work, as a costly search does. A table of each row's tags would make the call fast, but takes 4 bytes per tag of every
item, which the memory plan does not have.

**Cost.** Such a call is as slow as before, and has a lower priority.

**Test.** `test_get_items_that_scans_many_tags_is_bulk_work`.
