# Open: a rebuild lowers the recall within small added clusters

Found by a tester of recent fixes. An upsert adds 2,000 rows in 20 tight clusters to 100,000. After `rebuild`, searches by
their ids have a recall of 0.866 at k=10 with shards of cells.

**Cause.** The upsert put the rows in the outlier cell. A rebuild assigns all rows anew, and calibrates on a sample of the
whole catalog.

**State.** No fix was tried. A full build would have to measure such clusters on their own.

**Test.** `test_added_clusters_are_found_after_a_rebuild` in tests/test_upsert_recall.py is an expected failure.
