# A new cluster on a removed host took over the original

**Found by** a tester of recovery. A drill used a host that had been removed from the original, with its data directory.
The original then followed the drill's tables, and returned a blocked item.

**Cause.** To the drill's leader that looked like the refill of an empty etcd, so it adopted the table with the
original's addresses.

**Fix.** A leader does not adopt a cluster that answers from processes outside its etcd, until a node of that cluster's
table has registered. `status` names the data directory.

**Cost.** A refill waits for the first node. A host that the original still lists under the same name cannot be told
from a refill.

**Test.** `test_removed_server_does_not_lead_another_etcd_to_its_cluster` in `tests/test_new_cluster.py`.
