# `migrate` forgot the deletion of a string id that no version had

**Found by** a tester of the operator's tools. An old export that was rolled out after `migrate` returned an item that an upsert had deleted.

**Cause.** An upsert log has only the hash of a deleted string id, and a change needs the text.

**Fix.** `migrate` writes one deletion of the empty id that lists those hashes. Each replica deletes its rows that have them. A checkpoint is
replayed by ascending id, so a deletion under any other id could follow a later `put` of the item. Blocking the hash would hide the item for good.

**Cost.** 8 bytes for each such id.

**Test.** `test_deleted_string_id_that_no_version_has_stays_deleted`.
