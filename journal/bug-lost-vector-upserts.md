# An older export undid upserts of vectors that moved by far over 1%

Found by a tester of recorded histories. Non-negative vectors that moved by 4%, a sparse one that moved by 71%, and
items relisted 8% from their old vector all lost their upsert with exit status 0.

**Cause.** A vector's digest was 8 sums of every eighth value. A common mean inflates them, and many sparse changes
cancel. A deletion logged a radius of a tenth of the norm, which also held the relisted vector.

**Fix.** The digest is the true norm and 8 fixed random projections, whose error does not depend on the data. Movements
are logged from an estimated 0.4%. The radius is at most a tenth of the distance between the old and the active vector.

**Cost.** 20 more bytes per row in `digests/`; the sums stay for the samples of release 0.2.0. By the chi-squared
distribution, a single movement of 1% is missed with a probability of 0.4%, and one of 2% with 2e-5.

**Test.** `test_export_from_before_a_small_vector_change_is_refused` in tests/test_command_guards.py.
