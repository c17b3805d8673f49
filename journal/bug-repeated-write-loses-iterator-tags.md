# A repeated write lost the tags of an iterator

Found by a tester of the Python client. `Put(tags=map(...))` had no tags when it was written again after a refusal. Two
threads could also both pass the check that a producer has one write in flight.

**Cause.** Each write consumed the iterator. The check and the lock's acquisition were two steps.

**Fix.** A change stores an iterator's values when it is created. The check is an acquisition that does not block.

**Cost.** Five attribute lookups for each change.

**Test.** `test_change_with_iterators_can_be_written_twice` in tests/test_write_clients.py.
