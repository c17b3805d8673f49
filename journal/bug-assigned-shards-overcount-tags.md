# Assigned shards with frequent tags counted twice their memory

Found by a tester of the gates, as a regression of [an earlier fix](bug-merged-lists-exceed-estimate.md): 76.8 MB instead
of 39.9 MB, so a version that fitted was refused.

**Cause.** Each segment counted its tags as row numbers, also those that are frequent in all shards and stay bitmaps.

**Fix.** The growth is computed at publication, from the tag counts of all fingerprints. Each tag counts in its smaller
form. Layers of the base keep their sizes and decide the form for new layers.

**Cost.** An `ivf` build with tags reads the fingerprints that it wrote, and with assigned shards those of the other
layers. Refreshes that changed which form is smaller led to [an undercount](bug-tag-memory-undercounted.md).

**Test.** `test_tags_of_most_assigned_shards_count_as_bitmaps` in tests/test_merged_size.py.
