"""Figures about replicas, from the output of `status --json`."""

import threading
from collections import defaultdict


def list_serving_nodes(status, version):
    """Returns, for each shard of version that has any, the live nodes that serve it."""
    nodes_by_shard = defaultdict(list)
    for node in status["nodes"]:
        for replica in node["replicas"]:
            if node["live"] and (replica["version"], replica["state"]) == (version, "serving"):
                nodes_by_shard[replica["shard"]].append(node)
    return nodes_by_shard


def has_replica_count(status, replica_count=3):
    """Returns whether each active shard has exactly replica_count replicas, in distinct zones."""
    nodes_by_shard = list_serving_nodes(status, status["active"]["version"])
    return len(nodes_by_shard) == status["active"]["shard_count"] and all(
        len(nodes) == len({node["zone"] for node in nodes}) == replica_count
        for nodes in nodes_by_shard.values()
    )


class ReplicaCountMonitor:
    """Samples the fewest serving replicas of any shard in use while its `with` block runs."""

    def __init__(self, cluster):
        self.counts = set()
        self._leader = cluster.get_leader()
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._sample_status)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *exception):
        self._stopped.set()
        self._thread.join()

    def _sample_status(self):
        while not self._stopped.wait(0.01):
            status = self._leader.request_http("GET", "/v1/status").json()
            for version in filter(None, map(status.get, ["active", "previous"])):
                self.counts.add(version["min_serving_replica_count"])
