# Repeated tags counted towards the tag limit

Found by a tester of the clients. 600 Kafka messages each repeated the 20 tags of one item. After a backlog, the consumer joined them into one write, and
skipped the last 100 for good, with their prices. An item with exactly 10,000 tags also refused a tag that it had.

**Cause.** The leader summed the additions of a write per item, as if no tag were repeated. Nodes reported an item once it had reached the limit, and the
leader, which knows no item's tags, then refused every addition.

**Fix.** A first pass finds the items whose additions could exceed the limit. For those, the leader tracks the distinct names, and refuses a change only if they
alone exceed it. A refused change leaves no trace. Nodes report an item only once it exceeds the limit. No grouping of changes into writes can therefore
invalidate a change whose item stays within the limit.

**What remains.** The writes that take an item beyond the limit, and those of the next second, are accepted. Refusing the first needs the item's tags in the
leader, at the position of the write. Nodes cannot refuse, because the write is acknowledged by then. Counts would not do, since an addition may repeat a tag.
Nothing is lost, and later additions are refused. `test_first_addition_beyond_the_tag_limit_is_refused` is the expected failure.

**Tests.** `test_repeated_tags_are_accepted_up_to_the_limit`, `TagLimiterTest.RepeatedTagsCountOnce`.
