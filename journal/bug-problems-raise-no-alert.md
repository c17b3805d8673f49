# Four documented conditions raised no alert

**Found by** a tester of the operator's tools, in Prometheus with the shipped rules.

| Symptom | Cause | Fix |
|---|---|---|
| The next upsert cleared the alert of a rejected nightly version, and a rejected upsert raised none during a hold | `lockstep_controller_rollout_phase` had only the latest rollout | It has the latest one of each `kind` |
| `store_error`, and `routers_down` for a router that is cut off from etcd, raised nothing | Their rules read only `store_unwritable` and `up` | They read those problems too |

**Cost.** The metric gains a label. A dead router raises `LockstepProcessDown` twice.

**Test.** `test_rollout_of_one_kind_hides_no_rejection_of_the_other` and
`test_problem_raises_its_alert_while_every_process_is_scraped` in `tests/test_monitoring.py`.
