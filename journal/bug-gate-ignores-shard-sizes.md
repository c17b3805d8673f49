# A version of cells with 60% equal vectors became active

Found by a tester of builds, for a full build, a new space, a refresh and an upsert.

**Cause.** Equal vectors fall into one shard, which has 256 samples like any other, so the damage measured 1/48.

**Fix.** A sampled row weighs as many items as it stands for in its shard, and a pair the larger of its two weights. The
space check, `changed_vectors`, `scaled_vectors`, `lost_neighbours` and `degenerate_vectors` use these weights. Keeping
only the uniform part of the sample would have left fewer than the 512 ids that `lost_neighbours` needs.

**Cost.** Damage to a small assigned shard now counts with its true share in the content gate, which is lower.

**Test.** The two `equal_vectors` tests in tests/test_cell_gates.py.
