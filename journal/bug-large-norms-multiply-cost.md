# A few rows with large norms multiply the cost of `ivf` queries (open)

- **Found by:** a rerun of the scripts of the known bugs. It passed on 5e36fdd, so it is a regression.
- **Symptom:** With 300 of 300,000 rows at ten times the norm, a `dot` query scans 6.0% of the rows in place of 0.355%.
  Another draw of the same distribution stayed within ten times.
- **Cause:** Not diagnosed, and no fix was attempted. The full scan of distant queries is the likeliest cause.
- **Test:** `test_rows_with_large_norms_do_not_multiply_the_cost`, an expected failure.
