# A generator as hard as trained embeddings

## Problem

Release 0.1.0 scans 0.8% of 1.5M `two-tower` rows, and 4.8% of rows from `scripts/benchmarks/train_marketplace.py`.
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

## Fitting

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

## Result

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

## Limits

The distribution does not depend on the catalog's size, whereas a model trained on more items learns more topics. The
two grew alike from 1.5M to 6M, but 45M is an extrapolation. The generator lacks the 0.1% or more of items that training never
sees and leaves near zero. Its queries differ less from each other: the score at rank 300 has a deviation of 0.30, against 0.38.
