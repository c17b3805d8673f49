# Refilling or restoring etcd lost commands (L13)

- **Found by:** testers of the core and of recovery.
- **Symptom:** After the documented procedure a drain or a held rollout was gone, and an aborted version became active.
- **Cause:** The leader adopted the first newer table that it met and added 10,000 to its number, so that it beat the
  right one. The store had only the tables of activations.
- **Fix:** A command is acknowledged once its table is in the store. Each term starts with a `TableRecovery`, which
  writes nothing until it has read the store, and ranks tables by epoch, command count and number. After a loss it waits
  up to 10 s for the listed nodes; while the store fails, half of them must answer. A corrupt record counts as a failing
  store, and its epoch is skipped.
- **Cost:** One store write for each command, and up to four reads for each election (at most 5 s). During a store
  outage a command takes effect but waits, and exits with 75 after 45 s, and a new leader changes nothing while most
  nodes are silent. Table records are named by table number.
- **Test:** `tests/test_etcd_loss.py`, `TableRecoveryTest`.
