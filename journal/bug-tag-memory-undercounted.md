# Tags of one hashed shard needed more memory than a node counted

**Found by** a tester of the gates, in [an earlier fix](bug-assigned-shards-overcount-tags.md).

**Cause.** The builder assumed that hashed shards have similar tags, which one refresh can change. New layers also counted
the form of a tag that was smaller for the remaining layers of the base, although those may have counted the other.

**Fix.** The growth is computed for hashed shards too. If the base's layers grow in both forms, a new layer counts the
larger one.

**Cost.** An `ivf` build, refresh or upsert with tags reads the fingerprints of all layers of the kinds that it wrote. Until
the next full build, a refreshed shard may count up to 4 bytes too many per row and unevenly distributed tag. Stored
versions keep their sizes.

**Tests.** The last two in `tests/test_merged_size.py`.
