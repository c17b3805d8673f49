# The rollback of an exact catch-up was refused if the build encoded its items again

**Found by** a tester of the operator's tools. A nightly build whose vectors differed by 0.3% from the last one's, in the same
space, needed `--discard-upserts` for its rollback, although its catch-up had only the target's items.

**Cause.** [An earlier fix](bug-rollback-drops-catch-up.md) compares the vectors of a catch-up with the target's, and allowed
for a difference between the builds only across spaces.

**Fix.** The comparison measures the median movement of the sampled unchanged items. An item that the target's upserts
changed too may differ by 4 times that. Exempting those items altogether would hide a newer vector behind rounding noise.

**Cost.** A catch-up's own change within that tolerance counts as part of the new build. A build that encodes under half of
its items again gets no tolerance.

**Test.** `test_catch_up_from_another_encoder_run_is_protected_only_for_its_changes` in `tests/test_catch_up_rollback.py`.
