# `space create` accepted probes of another model than the active version's

Found by a tester of the core. The space's first version had no probes, and the active one had. With a wrong file, the
cluster took the other model's vectors and refused the right ones.

**Cause.** The command compared the probes only with the log's record of the space.

**Fix.** It also compares them with those of the space's resident versions and rollback targets.

**Cost.** The command reads up to four manifests.

**Test.** `test_space_gets_no_probes_that_contradict_its_versions` in tests/test_cluster_schema.py.
