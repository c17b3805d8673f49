# One corrupt entry deleted a process's whole copy of the log

Found by a tester of the operator's tools. The store was restored from a backup, and one bit was wrong in the last entry
on the only remaining disk. The server deleted 22 of its 26 entries, with an acknowledged takedown.

**Cause.** A damaged copy was discarded, for fear that entries beyond a gap would continue another log. Their digests
rule that out.

**Fix.** The copy stays. A damaged part or entry is replaced from the store, if that has the same one.

**Cost.** None. A [later fix](bug-entries-after-a-corrupt-one.md) recovers the entries after a corrupt one that nothing else holds.

**Test.** `NodeKeepsTheEntriesAfterACorruptOneOfItsCopy` and `NodeKeepsTheIntactStartOfItsCopyWithoutTheStore` in
src/change_log/storage/backup_test.cc.
