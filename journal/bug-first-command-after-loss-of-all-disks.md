# The first command after the loss of every disk can be refused

**Found by** a tester of recent fixes. With etcd and every disk emptied, `rollout` does not resume a cluster that has a
blocklist, nor does `rollout --dry-run` resume any. `rollback` and Python's `roll_out` resume it, and then fail once with
`ABORTED`. Nothing is lost, and `undrain-node` resumes the cluster.

**Cause.** A rollout is validated against the new, empty cluster before the command resumes the lost one. The two clients
send the epoch that they read before the resumption, 0, as `expected_epoch`.

**Fix.** The check for a lost cluster precedes the validation, also of a dry run, and no client sends an `expected_epoch`
of 0. So every command has the same outcome: it resumes the cluster, or is refused with the flags to choose from. Without a
flag that refusal is now intended, because [the resumption damaged stopped clusters](bug-second-cluster-resumes-running-one.md).

The store's table usually predates the routers' confirmation of its epoch, so on a saturated machine `rollback` still
exited with 75. The first command after a resumption now waits up to 10 s for that confirmation.

**Cost.** One more listing of `control/` for each rollout before the first activation. A dry run can resume the cluster.

**Tests.** `test_first_command_after_the_loss_of_most_disks_succeeds` and `test_loss_of_every_disk_keeps_the_upserts` in
`tests/test_emptied_etcd.py`.
