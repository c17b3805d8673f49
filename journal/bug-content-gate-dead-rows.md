# The content gate counted dead rows

A tester of builds removed a tag from all of its items by an upsert, which passed. After such an upsert, a full version
with exactly the live content was rejected.

A shard's summary was the sum over its base segment and deltas, including replaced and deleted rows.

The newest delta's fingerprint now has the exact counts of its shard's live rows; for deltas of release 0.2.0 the
controller computes them with the same function. I first designed an estimate from the 256 sampled ids, which needs no
reads, but with one shard it would reject about 7% of the upserts that halve a tag of 2%. Items that an upsert deletes
do not count as losing a tag or an attribute, and an attribute needs 20 values to be checked.

Cost: an upsert that replaces or deletes rows of a version with tags or attributes reads the ids, tags and attributes of
its changed shards, as a partial upsert already did. Tests: `tests/test_live_content.py`.
