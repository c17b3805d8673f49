# The content gate

## Problem

A version with valid checksums could hold 1 of 48,000 items, row numbers in place of ids, no tags, or 40%
of its vectors on other ids, and become active with exit status 0. The gate has to catch those before
staging, pass an ordinary night, and work against an active version that release 0.1.0 built.

## What to compare

| Option | Why not, or why |
|---|---|
| Run sample queries on both versions and compare the answers | Needs the version staged, which is the cost to avoid. A new model changes every answer. |
| Read the segments | 23.5 GiB at 45M rows. |
| Statistics in the manifest | Release 0.1.0 refuses a manifest with an unknown field, and its own versions would have none. |
| The fingerprints, plus a summary inside them (chosen) | Every version has them: 256 items per shard, chosen by one hash, so the samples of two versions overlap as their ids do. Old readers skip the summary. |

Below the smallest hash cut-off of both versions, both samples are complete, so an id that one lacks is
not in that version. That gives the lost ids without the id lists, across different shard counts.

A sample cannot see a few rows. 300 vectors with huge norms fill every top 300 and are 0.0007% of 45M. So the
summary has a histogram of all norms. It also has the counts of the frequent tags; for a segment of 0.1.0
those come from its tag dictionary, by four ranged reads.

`rollout --dry-run` of 45M rows in 48 shards against a version of 0.1.0 took 0.3 to 0.4 s, on a loaded machine
with the store in memory. The vectors had 4 dimensions and 100,000 distinct tags; at 128 dimensions the
fingerprints add 13 MB.

## Limits

```sh
PYTHONPATH=tests /usr/bin/python3 experiments/content_gate/measure_checks.py DATASET/vectors.npy...
```

200,000 rows each of five data sets (ALS, item2vec, SIFT, a trained two-tower model and the generator's), in 48 shards:

| Successor | Check | Four data sets | ALS | Limit |
|---|---|---|---|---|
| 20% noise | `changed_vectors` | 0% | 5.0% | 25% |
| 20% deleted | `lost_ids` | 20.2% | 20.2% | 25% |
| 20% embedded anew | `changed_vectors` | 20.5% | 17.1% | 25% |
| Each other data set, as a new space (20 pairs) | all | 0% | 0% | |
| 30% shuffled | `changed_vectors` | 30.8% | 25.8% | 25% |
| 15% zero | `degenerate_vectors` | 15% | 15% | 10% |
| 2% scaled by 10 | `large_norms` | 2.0% | **0.087%, passes** | 0.1% |
| 2% scaled by 100 | `large_norms` | 2.0% | 1.6% | 0.1% |
| 2% scaled by 1,000 in a new space | `large_norms` | 2.0% | 2.0% | 0.1% |

The norms of ALS vary so much that a typical row times 10 is still an ordinary one, and that two small
vectors are close whichever items they belong to.

Three rules come from cases that one limit on the whole catalog gets wrong:

- A refresh of 6 shards that is given only its changed rows loses 12% of the catalog. So the changed shards have a limit of their own.
- Emptying one of 4 shards on purpose loses 25%, and the tag of its category. So one emptied shard is left out.
- A model with spread norms after a normalized one would exceed any fixed ratio to the active tail. So a new
  space's tail is extrapolated from its own median and 90th percentile, which 2% of outliers do not move.

`lost_tag` is a trade-off. A campaign tag that ends looks like a dropped `adult` column. The first costs an
override and the second a leak, so tags of 2% of the items or more are checked.

## Scaled rows and shuffled ids

The table above has two gaps. ALS rows times 10 hide among the ordinary norms: `large_norms` gave 0.087% and, on
another sample, 0.102%. And no check looked at which id has which vector in a new space.

A tighter limit on the histogram would refuse ordinary ALS nights. The norm of each id against its own old norm
needs no distribution, but a row that is embedded anew changes its norm too. So `scaled_vectors` also demands
the old direction, which only a multiplication keeps.

For the ids, a new model shares no coordinates with the old one, but it shares which items are similar. I first
compared the published `als`, `item2vec` and `trained` sets and got 97 to 102%, as for a shuffle: the training
script permutes its output. The three models below were trained on the same 200,000 items without that step.

| Successor | Check | Value | Limit |
|---|---|---|---|
| 2% scaled by 10, eight data sets, ALS among them | `scaled_vectors` | 2.1% | 0.5% |
| 20% noise, or 20% embedded anew | `scaled_vectors` | 0% | 0.5% |
| Another kind of model on the same traffic (6 pairs of two-tower, ALS and item2vec) | `lost_neighbours` | 43 to 55% | 85% |
| The same model with 20% noise, as a new space | `lost_neighbours` | 0.1 to 0.2% | 85% |
| All ids shuffled, new space, eight data sets | `lost_neighbours` | 97 to 100% | 85% |

All 48 damaged versions of that run were refused, and all 38 ordinary ones passed. An unrelated data set under the same
ids, which the first table counted as a retrained model, is a shuffle in every statistic and is now refused.

A shuffle of 40% keeps 36% of the neighbour pairs, so it scores about as much as another kind of model, and passes.
Gaussian vectors have no neighbours that a second model would have to keep, so the check is skipped unless the
nearest neighbour's cosine exceeds that of a control with independent dimensions by 0.02. The three trained models
have 0.05 to 0.11. `reassigned_tags` now applies to a new space too. At first that refused a fault scenario whose tags
are a function of the vector, as a model's cluster numbers would be. A shuffled tag file is unrelated to the new
vectors, so the check is skipped if the tags follow them. Attributes are not compared by id, because a
column such as popularity may change on every item in a night.

## Commands without a version name

`rollback` toggled between two versions, and `rollout X || rollback` withdrew the good one. Requiring a name
would break every script, so the unnamed forms refuse only when the history shows that the caller may
mean another version. A refusal for memory or a missing version recorded no rollout, so the table now
remembers that name too. The named forms are new RPCs and not new fields, which a controller of 0.1.0 would ignore.

## What the sample queries return

900 rows of norm 30 filled every answer of 1M unit vectors, and stayed below the 0.1% of `large_norms`. The first table
rejected sample queries because they need a staged version. They do not: every build already computes each segment's
top 10 for 8 queries. The fingerprint now holds the vectors of those hits, and `implausible_hits` scores them with the
active version's queries. It replaced `large_norms` and the histogram, and also covers `l2` and `cosine`.

```sh
PYTHONPATH=scripts/benchmarks python3 experiments/content_gate/train_models.py models
PYTHONPATH=tests:python /usr/bin/python3 experiments/content_gate/measure_checks.py models/*
```

Two-tower, ALS and item2vec, each trained twice on 200,000 items with other traffic. "True" is the damaged rows' share of
the top 40 of 50 queries, for another draw of the rows. The limit is 50%.

| Successor | ALS: true, check | Two-tower: true, check | Refused by |
|---|---|---|---|
| 54 ordinary ones: noise, scale, churn, each other model | up to 1.2% | up to 0.6% | none |
| 0.09% scaled by 30 | 100%, 96% | 6%, up to 1.6% | `implausible_hits`, for ALS |
| The same in a new space | 100%, **43 to 50%** | 6%, 3 to 4% | **none** |
| 0.09% scaled by 3 | 8 to 12%, 2 to 3% | 2%, 0% | none |
| 5% scaled by 1.5 | 40%, 0% | 21%, 0% | none |
| 2% scaled by 10 | 100%, 67% | 72 to 80%, **13 to 16%** | `scaled_vectors` |
| 30% shuffled | up to 1.9% | | `changed_vectors` |
| 15% zero | 0% | 0% | `degenerate_vectors` |

I had hoped that it would replace more. Shuffled and zero rows leave the best scores as they were, and most scores of the
two-tower model are negative, so scaling a row mostly hides it. Without `scaled_vectors` an existing test failed, so that
stays. In a new space, ALS norms are so spread that a typical row times 30 is plausible. Weighting hits by their score
would replace `extreme_norms`, but would refuse one promoted item.

Half-shuffled ids can be told from a retrained model; the mean rank of the nearest neighbour was the wrong statistic.
Another model weakens every item's similarities, and a shuffle destroys those of some. So `lost_neighbours` now correlates
each item's similarities to 1,023 others in both versions, and doubles the share of negative correlations. All 30 pairs of
models give 0.4 to 8.8%, and the same with half of the ids shuffled 50 to 62%. The limit is a third. A model in which a
third of the items keep random initial vectors would look shuffled. Whitening the vectors first gave up to 10% for the
ordinary pairs, and no better separation.

An emptied shard was left out of all checks up to 40% of the items. It now counts in `lost_items`.
