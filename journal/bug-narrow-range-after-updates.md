# Updates made a narrow range filter 36 times as slow

A tester of the write stream updated the price of 5% of 200,000 items. A query for one price then took 3.7 ms in place of 0.1.

The bound on the passing rows counts every changed row, so the search scanned the whole catalog for 300 hits, of which 40 exist.

If most of that bound is changed rows, and at most 6 of 2,048 sampled rows pass, the search now counts the passing rows. It then scores only those. The
query takes 3.2 times as long as before the updates. Changed tags get the same count.

Test: `test_narrow_range_on_an_updated_attribute_scores_only_the_passing_rows` in `tests/test_deep_recall.py`.
