# An unreachable process with a newer table stopped the leader (O7)

- **Found by:** a reviewer.
- **Symptom:** Repairs, rollouts and takedowns stopped, `status` failed, and only stopping that process helped.
- **Cause:** The leader rightly changed nothing, but had no state to report and accepted no command.
- **Fix:** After 10 s `status` answers with the problem `recovery_blocked`, which names the process. `remove-node NAME`
  discards its table, and the leader continues above its number and epoch.
- **Cost:** None; the store has every acknowledged command.
- **Test:** `tests/test_etcd_loss.py::test_operator_discards_the_table_of_an_unreachable_process`.
