# A generator as hard as trained embeddings

## Problem

Release 0.1.0 scans 0.8% of 1.5M `easy` rows, and 4.8% of rows from `scripts/benchmarks/train_marketplace.py`.
Training 45M items takes hours, and load tests need any row range from a seed, on any machine.

## Options

| Option | Verdict |
|---|---|
| Commit trained vectors, and add noise to copies of them | Not built. A large file, and each copy makes a tight cluster, which is easy for `ivf`. |
| A Gaussian with the trained spectrum | Not built. The 300th best score of a real query is 3.99 standard deviations above the mean, and a Gaussian gives 3.54: the data has structure that an index uses. |
| The structure that training finds, with constants fitted to a trained model | Chosen. |

The simulated users walk through the catalog in three sort orders. An item is therefore modelled as a sum of random
curves, evaluated at its three positions, plus noise; a user as a mixture of one to four items. No partition of the
space follows all three orders, which is what makes the data hard. The model is about 30 constants, and its knots come
from the seed.

## The first fit

Rows that 0.1.0 scans at a mean recall of 0.96, on 1.5M items. The trained model needs 4.79%.

| Curves | Item noise | Rows scanned |
|---|---|---|
| Most variance in curves of 300 knots, and much in those of 4,000 | 0.35 | 18.4% |
| Most in one curve of 120 knots | 0.28 | 1.07% |
| 24 and 100 knots | 0.42 | 3.82% |
| 16 and 80 knots, with less in the coarse curve | 0.42 | 5.94% |
| 20 and 90 knots | 0.42 | 3.89% |
| The same (chosen) | 0.47 | 4.15% |

The spectrum and the norms were close in the first attempt already, and say almost nothing about the cost. The scores
by rank do: the first attempt had too few rows with a fairly high score, and the second had its best rows too far ahead.

### Result

| | Trained | Generated |
|---|---|---|
| Rows scanned by 0.1.0 at 1.5M | 4.79% | 4.15% (87% as many) |
| The same at 6M, against a model trained at 6M | 3.32% | 3.12% (94%) |
| Participation ratio of items; of queries | 87; 80 | 81; 77 |
| Variance of components 1, 32, 64 and 128 | 0.43, 0.13, 0.091, 0.023 | 0.44, 0.13, 0.083, 0.026 |
| Item norms, percentiles 1, 50 and 99 | 3.48, 4.27, 4.89 | 3.68, 4.27, 4.90 |
| Query norms, likewise | 3.11, 3.60, 4.51 | 3.03, 3.64, 4.42 |
| Standard score at ranks 1, 300 and 10,000 | 4.90, 3.99, 2.85 | 5.24, 4.03, 2.79 |
| Variance among a query's 300 hits | 8.7 | 10.0 |

The last six rows are at 1.5M. A row costs 4 us.

## The second fit

The first fit assumed that the two distributions grow alike up to 45M items. A model really trained at that size showed that they
do not. A prototype index that sorts each list by its rows' prior scans 760,000 trained rows, and only 220,000 generated ones. The
generator counts as valid if that prototype scans at least 80% of the trained model's rows at 1.5M, 6M and 45M items.

A row may not depend on the catalog's size, so the fraction that is scanned has to fall as slowly with the size as the model's does.
One check at 45M takes 7 minutes, so candidates were compared on 3M rows with k = 600, 150 and 20, which select the same
fractions of the catalog as the top 300 of the three sizes. Thousands of rows at a mean recall of 0.955, scaled to each size:

| Change, each added to the row above | 1.5M | 6M | 45M |
|---|---|---|---|
| The first fit | 23 | 54 | 256 |
| Uniform bias and norm, and a norm deviation of 3% in place of 5.5% | 27 | 70 | 408 |
| 70% of the variance of the bias follows the item's position | 35 | 91 | 484 |
| Curves of 4,000 knots with 22% of the curves' variance in place of 8%, and an item noise of 0.42 | 40 | 103 | 567 |
| 28% in those curves, and a noise of 0.5 | 48 | 122 | 701 |
| For comparison: rows of the model trained at 6M | 32 | 113 | 868 |

The normal tails were the largest error at 45M: there the hits were the few rows of extreme bias or norm, which the prior finds without a
search. In the trained model a hit has the median norm. More noise alone (0.6, with the first curves) gave 41, 104 and 591, and a
larger coarsest curve 39, 102 and 572. The chosen constants are those of the last change with a noise of 0.56, as a margin.

### Result

Rows that the prototype scans at full size, on 2,000 queries, interpolated to a mean recall of 0.955. One seed. The trained model's counts
are from an earlier training run; a new one at 1.5M gave 43,700.

| Items | Cells | Trained | Generated | Ratio | First fit |
|---|---|---|---|---|---|
| 1.5M | 1,024 | 45,000 | 58,000 | 1.28 | 28,000 |
| 6M | 4,096 | 130,000 | 143,000 | 1.10 | 65,000 |
| 45M | 4,096 | 760,000 | 876,000 | 1.15 | 220,000 |

At a mean recall of 0.95, 45M items need 757,000 rows. With 4,096 cells, 1.5M need 51,000.

## Limits

The fit is to the row counts of one index, and overstates them by 10 to 28%. Its hardest queries are easier than the model's: at 1.5M the
first percentile of recall is 0.86, against 0.80. The generator lacks the 0.1% or more of items that training never sees and leaves near zero.
