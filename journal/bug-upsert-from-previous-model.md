# An upsert wrote the previous model's vectors into a new space (W1)

**Found by** a tester of release 0.2.0. After a nightly change of space, the documented hourly job mixed two models in
one version.

**Cause.** An upsert inherited its base's space, and a small one escaped the sampled space check.

**Fix.** An upsert with vectors must name its encoder's space, which must be the base's.

**Cost.** Such jobs need `--space`. A false name is detected only from 32 sampled ids on.

**Tests.** `test_bad_input_is_refused_and_publishes_nothing` in `tests/test_upsert_builds.py`, and
`tests/test_cell_gates.py`.
