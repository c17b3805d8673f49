# A controller did not exit while its store hung

- **Found by:** one failed run of the script for a hung `credential_process`.
- **Symptom:** With expired credentials, the controller exited 15 to 21 s after SIGTERM, in three of three runs. A store that
  sends a byte now and then kept a controller or a node from exiting at all.
- **Cause:** The exit joins the threads that use the store, one after the other, and each of their requests waited 5 s for
  credentials, or 10 s for a byte, and was then repeated.
- **Fix:** Controllers, nodes, routers and servers call `Store::BeginShutdown` once they have drained. From 2 s later, S3
  requests fail at once, and transfers in progress are aborted. A wait for credentials that has begun takes up to 5 s.
- **Cost:** A write that needs over 2 s more is abandoned, as after a crash. A system call on a hung directory store still
  blocks the exit; a second signal ends the process.
- **Tests:** `test_processes_exit_while_their_store_requests_hang`, `S3ShutdownTest.EndsTheRetriesForCredentials`.
