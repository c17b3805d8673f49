# Measuring the recall of real queries

## Problem

`status` showed the recall that the builder had measured on its sample queries, 0.96, while queries of
another distribution got 0.85. Nothing compared real answers with the truth.

## Options

| Option | Result |
|---|---|
| Each node recomputes some of its sub-queries | Rejected. A node does not know the query's k-th score. Its reply is deeper than its share of the top k, and with a custom shard assignment most of its shards hold none of the top k, so its own recall says little about the answer's |
| The router sends a second sub-query with an `exact` flag | Rejected. A node of release 0.1.0 would ignore the flag and confirm its own answer, for a recall of 1. Slow searches would also enter the hedging and load statistics |
| The elected controller takes answered queries from a router, and has one replica of each shard recompute them | Chosen. The figure is the recall of what the client received. One budget covers the cluster, whatever the number of routers. An old process answers `UNIMPLEMENTED`. `lockstep compare` uses the same call |

A router thread keeps the first answer of each kind in each statistics period, so the query path pays one
branch, and a rare kind is sampled as often as a common one. Recall is counted on scores: `ivf` returns true
scores, and ties then need no special case.

## The budget

A share of the provisioned cores was the first idea. A cluster at a tenth of its capacity would then spend
ten times that share of its real work on checks. The budget is 2% of the CPU time of the searches, with 2% of
one core as the least, so that a small cluster still gets a figure.

The exact search runs at [low priority](bug-live-recall-on-busy-host.md). It can be slow while it holds a replica that
a rollout needs to free, so it pins the catalog for one shard at a time.

## The alert

The calibrated mean is only just above the target, so a plain comparison of 200 samples with it would raise
false alerts. A kind counts as below the target when its mean is lower by three standard errors.
