# Lost fingerprints of cells made a right version look like another model

**Found by** a review of the fix for [a lost fingerprint](bug-lost-fingerprint-skips-space-check.md). The store kept only the
fingerprints of one category's cells. A version in which that category had changed was refused, with no override.

**Cause.** The remaining cells were judged as a random sample of the catalog.

**Fix.** The items of the lost cells count as unchanged, unless the remaining pairs keep their similarities as another model
does. The version then needs `--accept-content-change`, like any that cannot be compared.

**Cost.** With that flag, unrelated vectors pass if the cells that show them are under half of the catalog.

**Test.** `test_lost_fingerprints_do_not_make_a_changed_category_another_space`.
