# `status` omitted a stopped router of 0.2.0 that failed takedowns

- **Found by:** a tester of the operator's tools.
- **Symptom:** With string ids only in a held version, `blocklist add` exited with 75 and `status` showed no problem.
- **Cause:** `status` looked at the active version's id type, and the confirmation at every version's.
- **Fix:** Both use one function.
- **Test:** `test_status_lists_a_stopped_router_that_nodes_cannot_confirm_for`.
