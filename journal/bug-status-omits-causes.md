# `status` omitted a stopped standby, a cause and a time

**Found by** a tester of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `status` was healthy with every standby stopped by SIGTERM | An orderly stop removed the controller from the list | The problem `one_controller`, for an hour, like `one_router` | `tests/test_standby_status.py` |
| A refused activation kept its count of missing vectors after they were written | The reason was set once | The leader replaces it. It is not cleared, because the refused command may not have read it yet | `LogStateTest.ActivateKeepsTheHoldWhileVectorsAreMissing` |
| A repair without memory gave no reason | Only staging measured a shortfall | The replica problems name the bytes | `StatusTest.RepairNamesTheMemoryThatItLacks` |
| A rejected rollout had no time | It was not printed | `status` and the page show its start; the table has no time of the rejection | `test_shows_the_log_and_writes_hide_no_outcome_of_a_rollout` |
| A leader that restarted forgot a dead standby | Only its memory listed controllers | Each controller also has a key under a lease of a day | `test_dead_standby_stays_listed_after_a_restart_of_the_leader` |
