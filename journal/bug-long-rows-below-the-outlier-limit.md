# Searches by id miss the recall once the longest rows are removed (open)

**Found by** a tester of the recall. 60,000 `trained` items had heavy-tailed norms. At k=10, searches by id had a recall of 0.68 with a
filter that passes a tenth, and 0.73 without the 100 longest rows. A build of 0.2.0 has 0.99, under either release.

**Cause,** by reading. The longest rows are outliers, which every search scans. Calibration's searches by id have their hits there, so
loose parameters pass. The rows just below that limit stay in lists, where the model underestimates them.

**Not attempted yet.** Calibration should also measure searches without the outliers.

**Test.** `test_heavy_tailed_norms_are_found_once_the_longest_rows_are_excluded` is an expected failure.
