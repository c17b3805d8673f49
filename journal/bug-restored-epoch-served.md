# Servers with new disks answered from the epoch of an etcd snapshot

**Found by** a tester of recovery. Until a leader had recovered, they returned an item that an upsert had deleted.

**Cause.** A starting router compared only its blocklist with the store's.

**Fix.** It also compares its epoch, and stays unready while the store has a later one. At first it then
accepted the verified list of a node, which bypassed the comparison; a reviewer found that by reading.

**Cost.** Two more store requests at each start. A router that restarts behind, and can reach neither etcd nor a current
node, no longer answers.

**Test.** `test_server_with_a_new_disk_does_not_answer_from_a_restored_epoch` in `tests/test_etcd_loss.py`, and
`BlocklistFollowerTest.ListOfANodeDoesNotVerifyAnEpochThatTheStoreHasSuperseded`.
