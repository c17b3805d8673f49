# One removal of tags stopped the log on every node

Found by a tester of the system's limits. An update removed 200,000 tags from an item that had them. For minutes deleted items were returned, and takedowns failed.

**Cause.** Each of the item's tags was compared with each removed one, under the lock that also publishes the node's state. Nothing limited tags.

**Fix.** The names of a change are sorted and searched, and new tags are merged into the item's sorted list. Entries are applied outside that lock.

A change still rewrites its item's list, so the leader limits each list of a change, and each item, to 10,000 tags. It does not know an item's tags. Keeping them would
duplicate the catalog in the leader, and a cap in the nodes would drop acknowledged tags. So it sums the additions of one write per item, and nodes report up to 1,024
items that have reached the limit. Writes that arrive before that report, within about a second, can exceed the limit.

**Cost.** A change with more tags, which 0.4.0 accepted, is refused. Those in existing logs still apply.

**Tests.** `LiveShardTest.RemovesAMillionTagsFromOneItem`, `TagLimiterTest`, `test_tags_are_limited_per_change_and_per_item`.
