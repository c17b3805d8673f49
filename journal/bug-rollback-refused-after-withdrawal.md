# The rollback of an exact catch-up was refused after a withdrawal during its hold

**Found by** a tester of the upsert guards. An unrelated upsert was rolled back while the catch-up was held. The rollback of
the catch-up then needed `--discard-upserts`, although its target had every change.

**Cause.** The withdrawal invalidates the comparison with the rollback target, and `activate` did not repeat it.

**Fix.** The rollback [repeats it](bug-upgrade-skips-upsert-comparison.md) before it refuses. That also covers a rollout
without a hold.

**Cost.** A refusal of the rollback of a catch-up takes one comparison longer. Other rollbacks read no upsert log.

**Test.** `test_exact_catch_up_rolls_back_after_a_withdrawal_during_its_hold` in `tests/test_catch_up_rollback.py`.
