# A split build mixed inputs

A tester of builds paused a worker, prepared the build again from another export, and resumed the worker: its shards
were published. A worker without `--ids` published row numbers, and flags that contradicted `prepare` were ignored.

Two attempts with equal samples had equal plans, and a part recorded only whether it had tags.

A plan now has a random nonce, and a late worker fails instead of writing its parts. The plan and each part record which
files they had, the tag fields and 1,024 vectors. A worker needs the files of `prepare` and its space; `publish`
compares the workers with one another. Steps check their flags with the function that refreshes use. Workers with
disjoint rows after a `prepare` without ids have no common id, and are [compared by their vectors](bug-split-workers-with-disjoint-rows.md).

Cost: `plan.json` has fields that release 0.2.0 refuses, and each distinct input stores a blob of 0.5 MB at dimension
128. Tests: `tests/test_split_builds.py`.
