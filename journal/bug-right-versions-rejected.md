# Right versions were rejected on cells and after an upgrade

A tester of builds moved 3% of the items to a new category: the version was in "another space", with no override.
Deleting a category lost "the changed shards". A tester of upgrades saw equal input lose a tag that the new release
normalizes.

The checks took each shard for a random sample, and a shard of cells holds similar items. They also measured the
distance between items within a shard, which made ordinary drift look large. Tags were compared by their stored bytes.

On cells, the space check and the gate now pool all shards in hash order, or use the scope of a refresh. One shard of a
refresh is refused alone only if its moved items kept their similarities, as under another model. The gate compares
normalized tags. Cost: a rollout of cells reads all fingerprints for the space check.

Tests: the `category` and `drift` tests of `tests/test_cell_gates.py`, and `ContentGateTest`.
