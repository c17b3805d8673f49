# A small upsert from another model passed on a clustered catalog

Found by a tester of recent fixes: upserts of a few dozen noisy, rotated vectors were published on a catalog of 8 clusters.

**Cause.** The check takes each cluster for the variants of one product. The differences between disjoint neighbours were
then too few for a significant correlation.

**Fix.** It also correlates the difference between each item and the mean of the earlier items of its group.

With 32 rows and 60% noise, 3 of 5 upserts still passed, until [a cluster tree](bug-small-upsert-with-false-space.md)
replaced the groups.

**Test.** `test_noisy_rotation_of_a_clustered_catalog_is_refused` in tests/test_space_evidence.py.
