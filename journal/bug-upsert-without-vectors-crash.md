# An upsert without vectors crashed on `ivf` (O1)

**Found by** a tester of release 0.2.0. The pipeline's hourly job ended with SIGSEGV on an `ivf` version, and its lock
then blocked `gc`.

**Cause.** The builder's `ivf` path assumed that an upsert has vectors, and the documented examples ran only on `exact`.

**Fix.** Such an upsert keeps the base's vectors on both indexes. It costs nothing.

**Tests.** `test_ivf_upsert_without_vectors_keeps_them`, `test_pipeline_runs_on_ivf` and
`test_random_sequence_of_versions`.
