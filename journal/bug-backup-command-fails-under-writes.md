# The documented backup command failed under writes

Found by a tester of the operator's tools. In 3 of 20 runs, `cp` exited with 1, so the versions were not copied.

**Cause.** The temporary file of an entry was in `log/`, and vanished between the listing and the copy.

**Fix.** A log's temporary files are in the root of the store. `O_TMPFILE` was rejected because NFS lacks it.

**Cost.** If the root is read-only or another mount, they are in `log/` as before.

**Test.** `DirectoryStoreTest.LogHasNoTemporaryFileThatABackupCouldList`.
