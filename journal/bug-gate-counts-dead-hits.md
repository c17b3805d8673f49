# Deleted rows excused extreme norms

Found by a tester of builds. After an upsert deleted 10 rows with 1,000 times the norm, a version with 15 others passed.

**Cause.** A delta's fingerprint masked only the sampled rows of older layers, and not their best hits.

**Fix.** It also lists the hits that it deletes or replaces, and the norms omit those. Their scores stay in
`implausible_hits`, because they bound the rows that no fingerprint has. Deltas of 461bbe2 list no hits.

**Cost.** An upsert reads the fingerprints of the earlier deltas of its changed shards.

**Test.** `test_dead_rows_do_not_excuse_extreme_norms` in tests/test_live_content.py.
