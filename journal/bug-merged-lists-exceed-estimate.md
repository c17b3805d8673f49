# Merged lists were larger than a node counted

Found by a tester of the operator's tools: with an `ivf` version of format 2 at dimension 512, a node exceeded
`--index-memory-limit` by about 3%. Looking for the same mistake showed a second case: with a `--shard-assignment` and
eight tags that follow it, a node counted 4.6 MB for 6.3 MB.

**Cause.** Nodes and controllers count the size that the builder recorded. Format 2 recorded that of its own codes, which
can be smaller than today's. A tag that is frequent in one shard has a bitmap there, but 4 bytes per row once it is merged
with shards that lack it.

**Fix.** `ConvertMergedSize` scales a size of format 2 by the largest ratio of the two codes. Nodes and controllers apply
it when they read the table, so it covers a version that was active before the upgrade. A refresh or an upsert records
the converted sizes. The builder counts [the growth of the tags](bug-assigned-shards-overcount-tags.md) of assigned shards.

**Cost.** Merged lists of format 2 count up to 21% more at dimensions 129 to 1,024, and a row of an assigned shard up to
4 bytes more per tag. Stored versions keep their estimate for tags.

**Test.** tests/test_merged_size.py.
