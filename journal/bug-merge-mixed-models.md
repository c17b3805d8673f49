# A merge put another model's vectors into a space

**Found by** a tester of the operator's tools. A space was created and written after the backup. The restored cluster gave its name to a retrained model.
`restore` then merged the lost vectors, and the active version served them.

**Cause.** The merge kept the log's space, and copied the fork's changes without comparing the two definitions.

**Fix.** If the dimensions or the probes differ, `restore` leaves out and names each change with a vector in that space, and each lost rollout into it.

**Cost.** The other fields of such a change are left out too. Two spaces of which one has no probes cannot be told apart.

**Test.** `LogRestoreTest.VectorOfASpaceThatNowHasOtherProbesIsNamedAndLeftOut`.
