"""Where staged segments come from, their merged lists, and nodes that cannot allocate them."""

import re
import resource
from dataclasses import replace
from pathlib import Path

import numpy as np
from harness import BackgroundLoad, make_catalog, make_queries, run_lockstep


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


def test_lists_are_merged_before_activation_and_under_the_limit(store, start_cluster, tmp_path):
    run_lockstep("generate", f"--output={tmp_path}", "--items=60000", "--query-count=20")
    catalog = replace(
        make_catalog(60_000, 1, shard_count=12), vectors=np.load(tmp_path / "vectors.npy")
    )
    samples = np.load(tmp_path / "calibration_queries.npy")[:300]
    base = store.build_version("v1", catalog, samples, index="ivf", require_index=True)
    shards = list(range(12))
    store.build_refresh("v2", base, catalog.perturb_shards(shards, scale=0.001), shards)
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    for node in cluster.nodes:
        assert node.get_metric("lockstep_node_list_merges_total", outcome="merged") >= 1
    steady_bytes = int(cluster.get_status()["active"]["index_bytes"])
    assert {node.get_metric("lockstep_node_index_bytes") for node in cluster.nodes} == {
        steady_bytes
    }

    limit_bytes = int(1.4 * steady_bytes)
    for node in cluster.nodes:
        node.kill()
        node.argv = [word for word in node.argv if not word.startswith("--index-memory-limit=")]
        node.restart(f"--index-memory-limit={limit_bytes}")
        assert node.get_metric("lockstep_node_list_merges_total", outcome="merged") == 1
    with BackgroundLoad(cluster, {"model-a": np.load(tmp_path / "queries.npy")}) as load:
        cluster.run_command("rollout", "v2", "--wait-for=complete", "--retain=0s")
        load.wait_for_queries()
    assert load.check_answers() == {"v1", "v2"}
    for node in cluster.nodes:
        assert node.get_metric("lockstep_node_peak_index_bytes") <= limit_bytes
        assert node.get_metric("lockstep_node_list_merges_total", outcome="failed") == 0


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
