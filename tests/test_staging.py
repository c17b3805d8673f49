"""Where staged segments come from, and what happens when a node cannot allocate them."""

import re
import resource
from pathlib import Path

from harness import BackgroundLoad, make_catalog, make_queries


def count_received_bytes(cluster, source):
    return sum(
        node.get_metric("lockstep_blob_received_bytes_total", source=source)
        for node in cluster.nodes
    )


def test_replicas_of_one_wave_come_from_peers(store, start_cluster):
    store.build_version("v1", make_catalog(item_count=48_000, shard_count=12))
    cluster = start_cluster()
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    version_bytes = cluster.nodes[0].get_metric("lockstep_node_index_bytes")
    # Two of three replicas, unless two nodes start one load at the same instant.
    assert count_received_bytes(cluster, "peer") >= 1.5 * version_bytes


def limit_data_bytes(node, extra_bytes):
    status = Path(f"/proc/{node.pid}/status").read_text()
    data_bytes = int(re.search(r"VmData:\s+(\d+)", status)[1]) << 10
    resource.prlimit(
        node.pid, resource.RLIMIT_DATA, (data_bytes + extra_bytes, resource.RLIM_INFINITY)
    )


def test_rollout_waits_while_nodes_cannot_allocate(store, start_cluster):
    store.build_version("v1", make_catalog())
    store.build_version("v2", make_catalog().perturb_shards(range(6)))
    cluster = start_cluster()
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    with BackgroundLoad(cluster, {"model-a": make_queries(20)}) as load:
        load.wait_for_queries()
        for node in cluster.nodes:
            limit_data_bytes(node, 200 << 20)
        cluster.start_command("rollout", "v2")
        status = cluster.wait_for_status(
            lambda status: "of index memory" in (status["rollout"] or {}).get("waiting_for", ""),
            "a shortfall",
        )
        assert status["active"]["min_serving_replica_count"] >= 2
        load.wait_for_queries()
        for node in cluster.nodes:
            resource.prlimit(node.pid, resource.RLIMIT_DATA, (resource.RLIM_INFINITY,) * 2)
        cluster.wait_for_status(
            lambda status: status["active"]["version"] == "v2", "the activation"
        )
    assert "v1" in load.check_answers()
