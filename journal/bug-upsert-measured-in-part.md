# The capacity gate judged an upsert by some of its shards, or not at all

- **Found by:** the rerun of the back-to-back upserts (O9).
- **Symptom:** At 2,000 queries/s on 1.5M items, the first upsert of 2% was rejected: "2.7x the active version". Its
  queries cost 1.2 times as much. An upsert that made the catalog 34 times larger passed.
- **Cause:** A node waited for a version's base segments before measuring it, but not for its deltas. It timed the 5 or
  6 shards that had theirs, each search of which scans the merged lists of all 48, and scaled that up. Nothing held an
  upsert back until a measurement had ended.
- **Fix:** A version is measured once its deltas are loaded too. Until then, and until the first measurement of a staged
  upsert ends, the node reports its shards as incomplete.
- **Cost:** An upsert's activation waits for one measurement, of at least 600 searches.
- **Test:** `tests/test_upsert_capacity.py`.
