# Written rows lowered the recall

Testers of the search and of a shop's workflow found two faults on nodes with over 8,192 written rows:

- Written items that combine a query with another topic were its best hits, and had a recall of 0.59 at k = 10, or 0.34 with `l2`.
- 50,000 written items of another model, beside 100,000 built ones, lowered unrelated queries from 0.954 to 0.917.

Such an item was only in the cell of the other topic, which the query has no reason to scan. And a plan counted written rows like built ones, so it
expected a third of the hits from rows that supplied none. A node also took a router's plan after its rows had been deleted, if as many others were written.

Each written row now has [a second cell](ivf-second-cells.md). A plan counts only the version's own rows, and a node that has lost a tenth of those plans
for itself. The design entry has the cost.

Tests: `tests/test_written_hits.py`, and `RowsOfTwoTopicsAreReturnedOnceAndFiltered` in `live_ivf_search_test.cc`.
