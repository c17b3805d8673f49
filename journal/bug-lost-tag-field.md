# An export undid an upsert of one tag field

Found by a tester of the commands. An upsert set `stock=no`. An older export with `stock=yes` was accepted if any other
tag of the item differed.

**Cause.** The log had one digest for all tags of a row, and an unknown digest counted as newer.

**Fix.** The log also has the old state of each changed name, of the tags without a name, and of each such tag that was
removed. That covers upserts without `--tag-field` too. Row digests have a fixed size, so these come from the segments.

**Cost.** 16 bytes of log per changed field, or 24 with string ids. An upsert that changes tags reads the tags of its
shards again, and a validation reads those of shards where a changed item's tags differ. The time was not measured.

**Test.** `test_old_value_of_one_tag_field_is_refused`.
