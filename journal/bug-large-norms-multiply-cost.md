# A few rows with large norms multiplied the cost of `ivf` queries

Found by a rerun of the scripts of the known bugs. With 300 of 300,000 rows at ten times the norm, a `dot` query scanned 6.0% of the
rows in place of 0.355%.

**Cause.** Those rows are outliers, and hits of most queries. The model predicts no hit in the outlier cell, so the search counted
them as [unexplained hits](bug-rebuild-recall-of-small-clusters.md) of its lists, and scanned another round. That also distorted the
costs that training compares. It chose a prior at 68 cells, although the mean query was only noise, and that prior scans about ten
times the rows at the final number of cells.

**Fix.** A round's hits exclude those of the outlier cell. A distant query therefore needs no separate round for that cell.
The catalog now scans 0.37%.

**Cost.** A stored version keeps its prior, and scans 4.0% in place of
5.4%, until a full build or `rebuild`.

**What failed.** Training also compared a weak prior once more, at the chosen number of cells. None of twelve such catalogs reached
that code, four of them with a weak mean query, so it was removed.

**Test.** `test_rows_with_large_norms_do_not_multiply_the_cost` in tests/test_topic_recall.py.
