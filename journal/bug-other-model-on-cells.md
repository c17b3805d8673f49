# Another model's vectors entered a version of cells

A tester of builds rotated 5% of the vectors and gave them to an upsert, or to a refresh by hash. Both became active,
and one answer merged two spaces. An empty `--space` also skipped the comparison of names.

The upsert looked for each id in the fingerprint of the shard that the row moves to, where it is not. A refresh by hash
ran only that check, and the controller's medians were dominated by the unchanged rows of each shard. The upsert also
read only the first 512 pairs, so a wrong part of its input went unseen.

Both builds now find a row by its location in the base. A refresh by hash gets the check of any other refresh, by its
default shards, in the builder and in the controller. An upsert judges a hash-chosen sample of all pairs, and then the
moved pairs alone. An empty `--space` is a usage error. It costs nothing measurable. An upsert with under 32 sampled ids
still rests on its `--space`: more evidence would mean reading all vectors of the base.

Tests: the three `another_model` tests of upserts and refreshes in `tests/test_cell_gates.py`.
