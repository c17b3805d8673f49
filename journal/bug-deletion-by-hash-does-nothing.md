# With string ids, a deletion by an answer's integer id did nothing

Found by a tester who ran a shop's day. `Delete(answer.ids[0])` succeeded and the item stayed, and `get_items` called the
hit absent.

**Cause.** The number is the hash of the item's string, and was hashed again as a string.

**Fix.** Python and the JSON reader mark an id that was given as a number, and the leader refuses one from 2^63 on if the
ids are strings. `GetItems` fails if an id spells the hash of an item. Applying the change to that item would give it two
names in the log, whose checkpoints order changes only within one name.

**Cost.** A real string id of 19 or 20 digits must be passed as a string. A write that passes a hash as text still names
another item, because the leader does not know which items exist.

**Test.** `test_hash_of_a_string_id_is_not_taken_for_another_string` in tests/test_cluster_schema.py.
