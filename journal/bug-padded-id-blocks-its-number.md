# The takedown of a padded id outlasted its removal

Found by a tester of the fixes for rare values.

**How it showed.** After a rollout from integer to string ids, `blocklist add 007` also blocked the item "7", and `blocklist remove 007` left it blocked.

**Cause.** While both id types were resident, only a removal required the canonical form of an integer.

**Fix.** A takedown requires it too, unless an active version has integer ids. In that case "007" may name the integer, and a missed takedown is worse than an extra one. `blocklist remove 7` then ends it.

**Test.** `test_takedown_of_a_padded_string_blocks_no_number_once_strings_are_active`.
