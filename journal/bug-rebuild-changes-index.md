# A rebuild changed the index or the vector type

Found by a tester of the operator's tools. `rebuild` of an `ivf` version published an `exact` one and exited 0, although
the manual says that the index stays. Reading the code showed two more changes: explicit float32 became float16 where
that is lossless, and an `exact` fallback lost the reason that `status` shows.

**Cause.** `rebuild` used the defaults of a first build, including the fallback for fewer than 100 queries or a scan of
over half of the rows.

**Fix.** A rebuild keeps `ivf` whenever it meets the recall gates, and fails otherwise. It passes on the vector type and
the fallback reason.

**Cost.** A small rebuilt version may use `ivf` where `exact` would be as cheap.

**Test.** `test_rebuild_keeps_ivf_where_a_build_falls_back_to_exact` and three more in tests/test_rebuild.py.
