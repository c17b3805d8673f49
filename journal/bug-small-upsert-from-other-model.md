# A small upsert from another model passed under the base's space name

Found by a tester, who gave 1,500 of 1 million items the previous model's vectors.

**Cause.** The check used only the ids in the base's fingerprints, and passed with fewer than 32.

**Fix.** With fewer than 256 such ids, the upsert reads the old vectors of that many of its own rows, chosen by hash. A
segment without tags or attributes has no checksums of single blocks, so these reads are not verified; the values decide
only this check, and verifying them would mean reading every vector. [Very few replaced items, and new ids](bug-small-upsert-with-false-space.md),
still rest on `--space`.

**Cost.** Up to 256 ranged reads, and the ids, tags and attributes of the layers that have those rows.

**Test.** `test_small_upsert_from_another_model_is_refused` in tests/test_space_evidence.py.
