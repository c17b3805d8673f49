# The loss of every disk undid upserts, and the advice named an obsolete cluster

**Found by** a tester of recovery. If all nodes returned with empty disks, the next rollout created a cluster at epoch 1,
and deleted items returned. After a further loss, the refusal recommended either of the two clusters.

**Cause.** A cluster without a missing node never counted as lost. Of several, the last in the order of ids was named.

**Fix.** A command other than a blocklist update resumes that cluster too, unless `--inherit-other-blocklists` or
`--ignore-other-blocklists` declares a new one, as `up` does. A refusal recommends the cluster with the latest
activation, and names the others.

**Cost.** To start anew on the same addresses and store, pass one of those flags or delete the old tables.

**Later.** Without a blocklist flag, a [refusal](bug-second-cluster-resumes-running-one.md) has replaced the resumption.

**Tests.** `test_loss_of_every_disk_keeps_the_upserts` and `test_refusal_recommends_the_later_of_two_lost_clusters` in
`tests/test_emptied_etcd.py`.
