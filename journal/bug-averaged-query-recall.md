# Averaged queries missed the recall

A review listed drifted queries at a recall of 0.937, and a tester of upserts saw low recall by the id of an added item. On 100,000
generated `trained` items under `dot`, the mean of 20 queries had 0.941 at k = 300, and a search by the id of an added mean of 20
items had 0.682 at k = 10. Scanning all lists found the hits; wider margins for the codes did not.

A model with a prior writes a query as `alpha` times the mean query plus a rest. The test for out-of-distribution queries looked only
at the direction of the rest, which averaging leaves ordinary. `alpha` doubles, and calibration had never measured such values.

Calibration now stores the range of `alpha` for sample queries and for items, in 16 more bytes that only a model with a prior has. A
query outside it is out of distribution. For an item that opposes the mean query, the tolerance falls from the middle of the range to
0 at its end; a step at the end alone left means of two items at 0.927 on 300,000 items, which now have 0.968. The two figures above
became 0.987 and 1.000. Such a query gets half the tolerance of other out-of-distribution ones, with which the mean of 20
`easy` queries had only 0.949; it now has 0.965.

The cost: such queries scan more, up to every list, and where items oppose the mean query, half of the searches by id scan more.
A model without a prior has no such test.

The `als` filters and the mean of two `item2vec` queries were [fixed before](ivf-search.md#requests-that-missed-their-recall). On 200,000 items at
k = 300, the 10% and the 1% of `als` items that are hits least often have a recall of 0.998, and those `item2vec` queries 0.977.

Tests: `test_means_of_many_queries_keep_their_recall` and the `averaged` cases of `test_added_rows_are_found` in
`tests/test_upsert_recall.py`.

Other drift has [its own entry](bug-drifted-query-recall.md).
