# A rollback undid changes that only a catch-up had

**Found by** a tester of the upsert guards. After the activation of a catch-up, `rollback` without a flag brought back a
deleted item or an old vector.

**Cause.** The comparison of the catch-up with the rollback target had five gaps.

- It did not run without an earlier or withdrawn log: at a cluster's first catch-up, or after a leader of 0.2.0.
- It ignored vectors unless a log had their space.
- It ignored the vectors of added items.
- It read only the sample of a catch-up that 0.2.0 had built.
- It took the base of an upsert of a held refresh from the table, which has the base of that refresh.

**Fix.** It always runs, reads the base from the manifest, derives the whole log, and includes vectors.
Those of added items are compared within one space.
Between two spaces, the items that the target's upserts changed are [exempt](bug-rollback-refused-after-exact-catch-up.md).

**Cost.** The first catch-up of a cluster is compared like later ones. The rollback of a catch-up in a new space needs
`--discard-upserts` if it replaces the vector of an item that no upsert of the target changed, even if the target's export
has that change.

**Tests.** `tests/test_catch_up_rollback.py`.

Two later fixes cover [the upgrade](bug-upgrade-skips-upsert-comparison.md) and
[a withdrawal during the hold](bug-rollback-refused-after-withdrawal.md).
