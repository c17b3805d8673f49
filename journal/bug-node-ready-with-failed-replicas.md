# A node with failed replicas was ready

Found by a review of the code. A restarted node whose replicas failed their checks passed `/readyz`, so a rolling restart
went on to the nodes that held the remaining replicas.

**Cause.** A failed replica counted as loaded.

**Fix.** It keeps a starting node unready while another node serves that segment. The exception is needed: a blob that is
corrupt everywhere would otherwise keep `up` from starting, and so prevent the rollout that replaces it.

**Cost.** Such a node is unready until a retry succeeds or the controller has moved the replica.

**Test.** `FailedReplicaCountsAsLoadingWhileAnotherNodeServesIt`.
