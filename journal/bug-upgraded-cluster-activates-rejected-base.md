# After an upgrade, `rollback --to` activated a rejected base

**Found by** a tester of the schema.

**How it showed.** Under the previous release, the content gate rejected a build, and a refresh that repaired it was
forced. After the upgrade, `rollback --to` that build succeeded, and served 100 of 600 items.

**Cause.** The base's record lacks `is_only_base`, which read as "has been active".

**Fix.** A record also counts as only a base if it replaced the same version as its refresh, and the history has no
activation of it. The history alone is too short: a build's record outlives it.

**Cost.** A build that was active, was rolled back, and then got a refresh is no target of `rollback --to` once its
activation has left the history.

**Test.** `LineageTest`.
