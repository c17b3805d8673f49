# The takedown of a padded id outlasted its removal

Found by a tester of the fixes for rare values.

**How it showed.** After a rollout from integer to string ids, `blocklist add 007` also blocked the item "7", and `blocklist remove 007` left it blocked.

**Cause.** While both id types were resident, only a removal required the canonical form of an integer.

**Failed fix.** A takedown required it too, unless an active version had integer ids. A second tester then showed that `blocklist add 0007` missed the item in the
previous version, which returned it after a rollback. A missed takedown is worse than an extra one, so that change is undone.

**Now.** The text is ambiguous while both id types are resident, and the manual says so. `blocklist remove 7` ends the extra takedown.

**Tests.** `test_removal_of_a_padded_string_keeps_the_takedown_of_its_number` and `test_takedown_of_a_padded_id_blocks_its_number_in_the_previous_version`.
