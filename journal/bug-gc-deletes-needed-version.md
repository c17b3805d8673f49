# `gc` deleted a version that was about to be used

**Found by** a tester of recovery, in two forms: a version that had just been built again, as the runbook advises for a
corrupt segment, and the held first version of a second cluster on the store.

**Causes.** A repeated build left the old file in `versions/`, whose time is the version's age. A cluster wrote nothing
below `control/` before its first activation, so `gc` did not know of it.

**Fix.** A repeated build writes the identical file again. Every acknowledged command saves the table in the store, also
before the first activation.

**Cost.** One more write in a repeated build.

**Tests.** `test_gc_keeps_a_version_that_was_built_again` and
`test_gc_refuses_the_store_of_a_cluster_that_holds_its_first_version` in `tests/test_gc.py`.
