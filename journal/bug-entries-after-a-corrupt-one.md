# The intact entries after a corrupt one were lost

**Found by** a tester of the operator's tools. The store had lost the end of the log, and the only other copy had one wrong
bit. The process started from the entries before it, the leader reused the positions, and the new entries overwrote the rest.

**Cause.** A log was a chain of digests from its start, so nothing could describe the entries beyond a gap.

**Fix.** The entry after a gap names the digest of the missing one, so an empty placeholder with that digest continues the
chain. The process reports the end of that longer log, which proves a loss. It leaves its disk unchanged, and answers nothing,
until the log has or has merged that end. `restore` takes the missing entries from any source. Otherwise it merges the rest as a
fork, names each missing position, raises no producer's sequence, and exits with 1.

Two options were rejected. Rewriting the copy under a new term proves a loss even if the store has the entry and is only down.
Serving from the bridged log would skip a takedown in the gap.

**Limit.** A damaged entry that no intact one follows has no known term, so `LacksDamagedEntry` needs other proof when the
process starts: the store's log is shorter, lacks the entry before it, or starts a term there with another digest and another body.
If the damage has erased the digest too, or `gc` or a merge has passed the position, only the process's log names the entry.
Reporting those too would stop writes after an ordinary power loss.
Entries beyond a gap in the *store* still move to `orphans/`, because a backup restores to a prefix.

**Tests.** `test_restore_recovers_the_entries_after_one_that_is_lost_everywhere`, `DamagedCopyTest` and `DamagedLastEntryTest`.
