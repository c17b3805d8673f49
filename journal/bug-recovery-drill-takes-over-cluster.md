# A recovery drill took over the running cluster (L16)

- **Found by:** a tester of recovery.
- **Symptom:** A cluster started with `--recover-cluster-id` on a copy of the store changed the original's nodes and
  version.
- **Cause:** The recovered table listed the original's addresses. The drill's routers connected to them, and the nodes
  fetched the table with the higher number.
- **Fix:** The recovered table has no addresses and no routers; a node gets its address by registering in the new etcd.
  The table counts its recoveries, and a leader does not adopt a stored table with a higher count. A new cluster id was
  rejected, because `gc` and the documented procedure rely on the old one.
- **Cost:** None.
- **Test:** `tests/test_new_cluster.py::test_recovery_from_a_copy_leaves_the_original_alone`.
