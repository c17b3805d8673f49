# A deleted alias returned, and an aborted rollout kept its space

Found by testers of the operator's tools and of the design. `alias delete` succeeded while a rollout of the alias was being
validated, and that rollout then created the alias again. After an aborted rollout with the wrong dimension, no version of
that space was ever accepted.

**Cause.** `alias delete` aborted only a rollout that the table had. A space was recorded for good at its first staging.

**Fix.** The command also aborts the alias's validations. A space that only a staged version brought ends with that
version, unless a write has used it or `space create` has confirmed it.

**Cost.** None.

**Test.** `test_alias_delete_aborts_a_rollout_that_is_being_validated` and
`test_space_of_an_aborted_rollout_ends_unless_a_write_used_it` in tests/test_cluster_schema.py.
