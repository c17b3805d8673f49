# A Parquet upsert of one tag column erased the others (L2)

**Found by** a tester of release 0.2.0. After an upsert of `in_stock` alone, `none_of` returned items of an excluded
category.

**Cause.** All tag columns became one list per item, which an upsert replaced whole.

**Fix.** A build records its tag fields, and an upsert replaces only the fields that it is given.

**Cost.** Older versions have no such record, so they need a full build first.

**Test.** `test_upsert_keeps_the_tags_of_other_columns`.
