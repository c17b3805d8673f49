# Nodes could not restart without the store or a controller (O18)

**Found by** a tester of the control plane. After `--hold`, `abort` and a second rollout, no disk had the version's manifest. A node with the
default `--query-port` restarted on a port that no controller could publish, and was ready.

**Cause.** A departed version stays in memory for a minute but not on disk, and loading it again was a hit in memory. Port 0 took any port.

**Fix.** The cache thread fetches a loaded version's manifest, quantizer and samples again whenever the disk lacks one. With port 0, a node
takes the query and peer ports of its entry in the saved table if they are free, and it is unready while the table names another address.

**Cost.** Three `open` calls per version at each trimming of the cache.

**Tests.** tests/test_node_restarts.py.
