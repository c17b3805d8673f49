# A version with position 0 was bound to the default cluster

Found by a tester of the fixes for late writes.

**How it showed.** Two clusters shared a store. The second refused a version with `--log-position 0` whose export had one new row.

**Cause.** Such a build reads the log of `--cluster-name` to find the items that await a vector. It also recorded new rows and tag corrections, and anything from a log binds the version to its cluster.

**Fix.** With position 0, each blob names the cluster whose log the build has read, and the nodes and builds of other clusters ignore it. Only items that await a vector still bind the version,
because a forgotten `--cluster-name` would lose them without an error. The refusal names that cause.

**Failed attempt.** Taking nothing from the log at position 0 brought back the update of an absent item in the named cluster.

**Cost.** The other clusters apply every update to the version's rows, and keep no omitted items.

**Tests.** `test_version_at_position_zero_with_a_new_row_names_no_cluster`, `test_other_cluster_ignores_the_omitted_items_of_a_version_at_position_zero`.
