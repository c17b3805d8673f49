# A rebuild undid a later refresh

Found by a tester of the operator's tools. A refresh became active while `rebuild` read the version before it. The
rollout of the rebuild exited 0, and the refresh's deleted items and old vectors returned.

**Cause.** A rebuild was a full version like any other, so the stale-base check did not know how old its items were.

**Fix.** A rebuild records its source in its sample set; earlier releases refuse a manifest with an unknown field. The
controller follows the active version's upserts back to that source, and refuses the rollout if it first reaches a
refresh, another full version or a deleted manifest. Later upserts remain the subject of the lost-upsert check.

**Cost.** The rebuild of a version that was never active needs `--force` too. Validating a full version reads its sample
set, and validating a rebuild one manifest per upsert that it follows. Rebuilds made by 461bbe2 record no source.

**Test.** `test_rebuild_does_not_undo_a_later_refresh` and `test_rebuild_of_the_active_items_needs_no_override` in
tests/test_rebuild.py.
