# Unused slots hid a narrow filter

`test_narrow_range_on_an_updated_attribute_scores_only_the_passing_rows` failed when training gave its catalog other cells. One of its 20 queries cost 158,000
scanned rows in place of 1,479.

After updates of an attribute, a search samples 32 blocks to see whether few rows pass. The unused slots of a list repeat its last row, so one passing row at the
end of a sampled list counted up to 64 times. The sample now omits those slots. Answers were not affected.
