# `activate X || rollback` withdrew good data

Found by a tester of the commands. After a refused `activate`, `rollback` withdrew the last upsert of the active version.
A repeated `activate X` failed too, although X was active.

**Cause.** Only `rollout` recorded its refusals, and only a pending rollout could be activated.

**Fix.** `activate` records its refusal in the same way. With the name of the active version it succeeds.

**Cost.** One table write per refusal.

**Tests.** `test_rollback_after_a_refused_activation_keeps_the_upsert` and `RepeatedActivationOfANamedVersionSucceeds`.
