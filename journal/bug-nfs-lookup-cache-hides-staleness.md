# On NFS, a cut-off server took a cached "no such file" for the end of the log

Found by a tester of the guards, with a model of the NFS client. It reported a staleness of 0.4 s after 20 s.

**Cause.** The client keeps a negative lookup until the attributes of the directory expire, after 30 to 60 s.

**Fix.** Before a directory store reports a missing object, it opens each directory above it, which revalidates them
under close-to-open consistency, and looks again. This was not run on a real NFS server. The mount option `nocto` defeats
it.

**Cost.** Five more system calls for a missing entry, which are round trips on NFS.

**Test.** `DirectoryStoreTest.OpensTheDirectoryBeforeItReportsAMissingObject`.
