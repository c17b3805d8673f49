# A takedown during the restore of an etcd snapshot exited with 0 unconfirmed

- **Found by:** a tester of the operator's tools, in 5 of 89 trials.
- **Symptom:** Routers returned the item for up to 50 ms after the command, which printed the old count.
- **Cause:** The write reached the restored etcd before the leader's watch had reconnected. Its revision was below that of
  the stale mirror, which thus seemed to include it, and every router had confirmed the mirror's table.
- **Fix:** A write whose revision is not above that of the view which it was based on fails with `UNAVAILABLE`. The client
  repeats the command, and later writes fail their condition until the mirror is reloaded.
- **Cost:** None outside a restore.
- **Test:** `LeaderThreadsTest.CommandThatReachesARestoredEtcdIsNotAcknowledged`.
