# One lost fingerprint turned off the space check of all shards

**Found by** a review of the fix for [restored stores](bug-store-restore-blocks-rollouts.md). After one fingerprint of the
active version was deleted, `rollout --accept-content-change` activated another model under the same space name.

**Cause.** `CheckSameSpace` returned at the first lost blob, and that error can be overridden.

**Fix.** It compares the shards whose fingerprints remain, and reports the loss only if they agree. The estimate of the
catalog's spread skips lost fingerprints too.

**Cost.** None. The flag still accepts the shards that cannot be compared.

**Test.** `test_a_lost_fingerprint_leaves_the_other_shards_compared`.
