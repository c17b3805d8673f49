# Near duplicates in the outlier cell missed the recall

Found by a tester of the recall. An upsert or a refresh added 20 groups of 200 near duplicates. Searches by their ids had a mean
recall of 0.944 at k=10, and a first percentile of 0.

**Cause.** The outlier cell was searched with the margins that calibration fits to ordinary rows. Its residuals are whole vectors,
so the error of a code far exceeds the differences within a group. The group shares that error, and was dropped together.

**Fix.** Rows of the outlier cell get twice the coarse and fine margins. The recall is now 1.000 at k=10. At k=100 it is 0.994, and
its first percentile rose from 0.51 to 0.81, just above the gate.

**Cost.** A search refines and rescores more of the outliers. That was not measured on its own.

**Test.** `test_added_near_duplicates_are_found` in tests/test_topic_recall.py.
