# Near duplicates below a probe's threshold were lost

A tester of the write stream built `ivf` on a catalog with groups of 400 near duplicates. It fell back to `exact`, although a query scanned 2% of the rows:
at k = 30, 1% of the queries had a recall of 0.1 even with all lists scanned.

A pass refines the rows that may reach its threshold, and relies on the coarse margin for those between its floor and that threshold. The codes of near
duplicates have almost no error, so the margin finds none of them. A search restarts if too few hits reach the threshold, but it compared them only with
the last pass's, and the group's list had been scanned by the probe. I first suspected the rounding of the codes' factors, but the estimates were precise.

The check now uses the highest threshold since the last restart. The first percentile is 0.97, with 800 rows scanned.

Test: `test_groups_of_near_duplicates_keep_the_ivf_index` in `tests/test_deep_recall.py`.
