# Values changed silently, and ordinary input was refused (W5, O12)

**Found by** a tester of release 0.2.0. Integers above 2^53 were rounded, timestamps differed in unit, ids lost
variation selectors, small float16 rows underflowed, and a quoted `k` made the id `007` a number. Decimal columns, date
partitions and empty upserts were refused.

**Cause.** Python, Parquet, text and JSON each had their own conversion.

**Fix.** [One path for each kind of value](input-values.md), which keeps it exactly or names the row.

**Cost.** Some input that was accepted is now refused; the changelog has the steps.

**Tests.** `tests/test_python_values.py`, `tests/test_python_parquet.py`, `TextTest` and `SearchJsonTest`.
