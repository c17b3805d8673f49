# Repeating the documented rollout job withdraws healthy versions

**Found by** a tester of the core, without a fault. The manual calls `rollout X || rollback --from X` safe to repeat. After
a refresh of X had become active, the repetition of a refresh's job withdrew it with all later ones, and that of a build's
job undid its refreshes. While a refresh of X was pending, it activated the previous day's model.

**Cause.** `rollout` recognized a repetition only if X itself was active and nothing was pending. It failed otherwise, while
`rollback --from` acts on the whole lineage.

**Fix.** A rollout of any version in the active lineage succeeds, changes nothing, and says so. It skips the validation,
which could fail for an old base. Only a pending rollback still makes it busy. `--force` makes no difference, because
pipelines pass it for the capacity gate. `rollback --to` returns to a base.

The first fix still read the manifest, and validated the active version itself. A tester of that fix made the repetition
fail through `gc`, later probes and a merged fork. The lineage now decides before anything else can fail.

**Tests.** `test_repeated_rollout_succeeds_and_keeps_later_refreshes` and
`test_repeated_rollout_succeeds_for_a_version_that_the_store_has_lost`.
