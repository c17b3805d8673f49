# A split build of an earlier release failed after all of its shards

A tester of upgrades prepared an `ivf` build with one release, and continued it with the next. Every shard was built,
and `publish` then failed.

The plan holds a quantizer in the earlier format, for which this release does not build or calibrate, and no step looked
at the plan's format.

Every step now refuses such a plan before it reads its input, and says to repeat `prepare`. An `exact` plan of release
0.2.0 still continues. The cost is the work that the earlier release has done.

Test: `test_ivf_plan_of_an_earlier_format_is_refused_before_any_shard` in `tests/test_split_builds.py`.
