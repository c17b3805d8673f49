# The status page hid a dead router and a rejected version (N1)

**Found by** a tester of release 0.2.0.

| Symptom | Cause | Fix |
|---|---|---|
| The page stayed green with one of two routers dead | `status` listed only routers with a lease | It also lists the known routers without one, as `down`, with a warning |
| A dead leader's page had no link to the others | The link came from that controller | The page keeps the last list of controllers |
| An upsert hid a rejected full version | `status` had only the last rollout | It has the last one of each kind |
| Retries counted as queries | Routers reported every attempt | Their reports omit a gRPC client's retries; the metrics keep them |

**Cost.** A router that was stopped for good is a warning until `remove-node`, unless it shut down cleanly.

**Test.** The last three tests of `tests/test_status_page.py`, in Chromium. Each fails on 0.2.0.
