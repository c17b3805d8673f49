# The rollback after a refused rollout erases the refusal

**Found by** a tester of the operator's tools. The manual's `rollout X || rollback --from X` left `status`, the page and
`LockstepRolloutRefused` without the refusal, so a nightly pipeline could fail unseen. A refusal also named no alias.

**Cause.** `CommandLog` cleared an alias's refusals at any accepted command, and `rollback --from X` succeeds without
effect if X is not active.

**Fix.** A rollback clears only refused rollbacks; a rollout or an activation clears all of its alias. Each refusal has
its alias.

**Test.** `test_failures_of_rollouts_and_the_store` now runs that rollback before it reads the status, the page and the alert.
