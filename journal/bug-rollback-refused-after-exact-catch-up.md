# The rollback of a version with an exact catch-up was refused

**Found by** a tester of the [rollback guards](bug-rollback-guards-after-return.md), which caused it. The catch-up writes
an item whose attribute the new build recomputes or introduces, or replaces a vector in the second attempt at a new
space. Release 0.2.0 accepts these rollbacks.

**Cause.** The guard required the target to have every value of the catch-up, also those that it cannot have.

**Fix.** A value is not compared if three things hold. The field differs between the two builds: it is a vector of
another space, the target lacks it, or it differs for one of 1,024 sampled items that no upsert changed. The target's own
upserts changed the item too. And no log that `--discard-upserts` replaced has the item; the table now lists those logs.

**What failed.** Two earlier rules accepted these rollbacks, but undid upserts silently. Comparing only the presence of an
added item would miss a later price of that item, and still refuse a replaced one. Without the third condition, a
discarded vector looks exactly like a catch-up.

**Cost.** Such a rollout reads the id lists once more, and the discarded logs. The flag is still needed if an item of the catch-up has a recomputed field, and its upserts were
discarded in the last 7 days or precede the target's full build. A later value in a recomputed field of an item that both
versions' upserts changed counts as part of the new build. [A later fix](bug-rollback-drops-restored-upsert.md) narrows this.

**Tests.** In `tests/test_lost_upserts.py`, from `test_rollback_of_a_catch_up_with_a_recomputed_attribute_is_accepted` to
`test_return_protects_a_recomputed_attribute_that_a_refresh_discarded`.
