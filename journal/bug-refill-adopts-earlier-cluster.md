# A refill of etcd adopted the cluster of one leftover server

**Found by** a tester of recorded histories. One server ran, isolated, on the data directory of an earlier cluster. In 3 of 14 refills the
leader adopted that cluster, and the three healthy servers stopped answering.

**Cause.** That server registered first, and its table listed no live node to wait for. It knew that another cluster had been in its etcd,
but removed that mark from the table that it gave the leader.

**Fix.** The mark reaches the leader. A cluster all of whose known processes have it ranks below any other with an epoch, and is never
adopted: the leader waits for a process of another cluster.

**Cost.** If every process of a cluster was pointed at another cluster's etcd and its own etcd is lost, it needs `--recover-cluster-id`
and empty data directories.

**Test.** `test_refill_of_etcd_ignores_a_server_of_an_earlier_cluster`.
