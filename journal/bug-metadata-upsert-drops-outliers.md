# An upsert without vectors took rows out of the outlier cell

Found by a tester of the gates. After a price update of 2,000 upserted rows, the recall by their ids fell from 1.000 to 0.186.

**Cause.** Such an upsert reads a part of each segment, which lacked the list directory, so each row went to its nearest cell.

**Fix.** `PartialSegment` reads the directory too, and the rows keep their cells.

**Cost.** Up to one more ranged read per `ivf` segment or delta.

**Test.** `test_added_rows_are_found_after_their_tags_change` in tests/test_upsert_recall.py.
