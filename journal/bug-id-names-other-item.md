# An id named another item

A tester of builds added the id 2^64 - 5 to a version with signed ids, which replaced item -5. Two string ids with one
hash were confused by refreshes and by the check for lost upserts. `get_default_shards` disagreed with the builder about
an id with a byte order mark.

Unsigned input was accepted for signed ids without a range check. Strings with one hash get consecutive integers by
their order within one input, and those integers were compared between versions.

The range is now checked, also for `--delete-ids`. A refresh resolves its strings against the base, as an upsert does,
which reads 8 more bytes per item. Python's builds already refuse the id with the mark.

Tests: the first two of `tests/test_build_values.py`.

The check for lost upserts still compared the integers. The log now has the second hash of each string id, 8 bytes per
entry, and the check reads those of both versions, 8 more bytes per item. Test:
`test_string_ids_with_one_hash_are_different_items`.
