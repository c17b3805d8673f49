# A takedown before a recovery was lost (L14)

- **Found by:** testers of the core and of recovery.
- **Symptom:** `blocklist add` exited with 0 between the loss of etcd and its refill or `--recover-cluster-id`, and the
  item was served afterwards.
- **Cause:** The leader had created a new cluster id, saved the list under it, and then replaced the whole table.
- **Fix:** A cluster without an epoch also saves each blocklist request. The table that replaces it names it, and the
  leader applies those requests before any other, and then deletes that cluster's objects. A union of the lists was
  rejected: it would block inherited ids that the recovered cluster had unblocked.
- **Cost:** One more store write for a change before the first activation. The recovered routers apply the change a few
  store requests after the recovery.
- **Test:** `tests/test_new_cluster.py::test_takedown_before_the_recovery_from_the_store`.
