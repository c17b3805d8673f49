# Routers were unready after a rollback from a lost refresh

- **Found by:** a tester of the operator's tools.
- **Symptom:** For the retention of 2 minutes, every router failed `/readyz` and gRPC health, although it answered.
- **Cause:** An unloadable previous version was excused only if none of its segments had a replica. A refresh shares most
  of them with its base.
- **Fix:** Readiness needs the previous version only if its space differs from the active one and each shard has a replica.
- **Cost:** A router that has just started can be ready before it answers a request that names that `version`.
- **Test:** `test_cluster_returns_to_the_base`.
