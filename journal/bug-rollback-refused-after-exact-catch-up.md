# The rollback of a version with an exact catch-up is refused (open)

**Found by** a tester of the [rollback guards](bug-rollback-guards-after-return.md), which caused it. The catch-up adds
an item whose attribute the new build recomputes or introduces, or replaces a vector in the second attempt at a new
space. Release 0.2.0 accepts these rollbacks.

**Cause.** The guard requires the target to have every value of the catch-up, also those that it cannot have.

**Attempts.** Two earlier rules accepted these rollbacks, but undid upserts silently, which is worse than a refusal with
an override. Comparing only the presence of an added item has not been tried.

**Test.** `test_rollback_of_a_catch_up_with_a_recomputed_attribute_is_accepted`, an expected failure.
