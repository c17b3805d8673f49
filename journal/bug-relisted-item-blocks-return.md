# A relisted item blocked every return to its space

Found by a tester of the commands. An item was deleted and added again with its vector. Once another space was active,
every right version in the first space was refused for an old value.

**Cause.** Only the active version could show that an old vector was current again, and it had no vector in that space.

**Fix.** An upsert also logs the last vector of each item that it adds, moves or deletes. The newest such entry stands in
for the active version.

**Cost.** 28 more bytes of log for each such item, or 36 with string ids.

**Test.** `test_last_vector_of_a_space_is_no_old_value_after_another_space`.
