# An upsert accepted another model beside edited items

Found by a tester of builds: 3,000 rotated rows passed beside 2,000 edited ones, and so did a rotation by 65 degrees.

**Cause.** The check correlated all moved rows at once, and required nearly unrelated coordinates.

**Fix.** It also selects the rows that keep their similarities to the other new vectors, but not to the old ones, and
judges those alone, by the gap between the two correlations. Edits within one space open no such gap.

**Cost.** Up to five more products of 512 by 512 rows. By its thresholds, the check still misses a rotation below about
45 degrees, and a wrong part of less than about a quarter of the moved rows.

**Test.** The last two tests in tests/test_cell_gates.py; the second has 36 right upserts.
