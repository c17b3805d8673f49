# The documented backup command failed under writes

Found by a tester of the operator's tools. In 3 of 20 runs, `cp` exited with 1, so the versions were not copied.

**Cause.** The temporary file of an entry was in `log/`, and vanished between the listing and the copy.

**Fix.** A log's temporary files are in the root of the store. `O_TMPFILE` was rejected because NFS lacks it.

**Cost.** If the root is read-only or another mount, they are in `log/` as before.

**Test.** `DirectoryStoreTest.LogHasNoTemporaryFileThatABackupCouldList`.

A second tester saw the same in `objects/`, in 5 of 60 backups beside a build. All temporary files are now in the root, where `gc` deletes the abandoned ones
(`VersionsHaveNoTemporaryFileThatABackupCouldList`).

The controller's write probe was the last such file, for a moment every 30 s (found by reading). It is now written to the root too,
and `faccessat` checks the permissions of the probed directory (`WriteProbeCreatesNoFileThatABackupCouldList`). Keeping the file
was rejected, because `cp` also fails on a file that is replaced between its `stat` and its `open`.
