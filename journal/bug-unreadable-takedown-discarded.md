# A recovery discarded the last takedown if its blob or record was damaged

**Found by** a tester of the operator's tools. The recovered cluster served the blocked items, and reported no problem.

**Cause.** The leader took an unreadable record one ahead of the table for an interrupted update. A table from the store or
from a backup of etcd can also be one acknowledged update behind.

**Fix.** No record is discarded. As with any lost list, starting routers wait and rollouts are refused until
`blocklist replace`. Discarding was meant for a blob that `gc` had deleted, but `gc` now has the record committed first.

**Cost.** An update that was interrupted and is also damaged needs `blocklist replace` too.

**Test.** `test_unreadable_last_update_must_be_replaced` in `tests/test_takedowns.py`.
