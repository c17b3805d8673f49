# A recovered cluster stopped after a later loss of etcd

**Found by** a tester of the fix that [gives each recovery an identity](bug-drill-host-overwrites-cluster.md), which
caused it. Healthy servers became `other_cluster` after the restore of a snapshot from before the recovery, and after a
refill while the controller still had `--recover-cluster-id`.

**Causes.** The leader took its own successor for a drill. The flag started a second recovery as soon as one empty node
had registered.

**Fix.** A leader adopts a later recovery if the store has its table and most nodes in this etcd are
its own; with one node as the proof, a tester made a running cluster adopt a stopped drill. The flag ends
with the first epoch that the controller leads, and a repeated recovery waits 10 s for the listed nodes. Keeping the
identity on hosts with the same names and addresses was rejected: a drill on a borrowed host would take over the
original.

**Cost.** After such a restore, queries fail until the leader has adopted the successor.

**Tests.** `tests/test_recovered_cluster.py`.
