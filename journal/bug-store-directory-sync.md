# A repeated build did not sync its version's directory

**Found by** a tester of builds, with an `fsync` that failed once: the repeated build exited with 0, and no attempt had
synced `versions/`. A reviewer found the same gap for new directories and for deletions.

**Cause.** A writer that found its file or directory in place assumed that the earlier writer had synced the entry.
`gc` never synced a deletion, so after a power loss a name could return without its blobs.

**Fix.** After each write or deletion, also of a file that exists, the directory store syncs every directory from the
object's up to its root.

**Cost.** Two to four more `fsync` calls per object, on directories that are usually clean.

**Test.** `tests/test_store_durability.py` reads the system calls. No real power loss was tested.
