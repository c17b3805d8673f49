# A few rows with large norms multiplied the cost of `ivf` queries

Found by a rerun of the scripts of the known bugs. With 300 of 300,000 rows at ten times the norm, a `dot` query scanned 6.0% of the
rows in place of 0.355%.

**Cause.** Those rows are outliers, and hits of most queries. The model predicts no hit in the outlier cell, so the search counted
them as [unexplained hits](bug-rebuild-recall-of-small-clusters.md) of its lists, and scanned another round. That also distorted the
costs that training compares. It chose a prior at 68 cells, although the mean query was only noise, and that prior scans about ten
times the rows at the final number of cells.

**Fix.** The searches of training's cost estimate exclude the outlier cell from a round's hits (`SearchPlan::ignores_outlier_hits`).
Calibration and nodes still count them. Training compares a prior whose mean query has a norm below 0.25 once more, at the chosen
number of cells.

**Cost.** Queries still scan the extra round. Training with such a prior clusters its sample a second time. A stored version keeps
its prior until a full build or `rebuild`.

**What failed.** Without the second comparison, training still chose a model that scans 6.0%.

Excluding those hits in every search lost recall, as a tester of the recall found before any release. If an upsert extends a group of
similar rows, its outliers raise the threshold, and are the only evidence of the group's rows in lists. Searches by their ids had 0.74
at k=100 in place of 1.000.

**Tests.** `test_rows_with_large_norms_do_not_multiply_the_cost` in tests/test_topic_recall.py, and
`test_group_in_both_the_outlier_cell_and_lists_is_found` in tests/test_upsert_recall.py.
