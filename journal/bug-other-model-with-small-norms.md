# A refresh from another model passed in a shard with small norms

Found by a tester of the gates, as a regression of [an earlier fix](bug-gate-estimates-refuse-right-versions.md). Rotated
vectors with a fifth of the catalog's norm became active under the old space name.

**Cause.** The gates divided the movement by the distance between the catalog's items, and no rotation moves a short
vector that far.

**Fix.** The space check and `changed_vectors` scale that distance down to the median norm of the compared items.

**Cost.** Items with small norms may drift only in proportion.

**Test.** `test_vectors_of_a_shard_with_small_norms_are_compared` in tests/test_space_evidence.py.
