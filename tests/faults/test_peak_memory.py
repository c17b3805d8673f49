"""The kernel's figure for a node's peak memory follows the limit, not only the node's own count."""

import re
from pathlib import Path

import pytest
from harness import BackgroundLoad, make_catalog, make_queries, wait_until
from harness.item_model import WriteError, make_item_model, make_put
from harness.recovery import replace_flags
from harness.replicas import has_replica_count
from harness.store import count_segment_bytes, read_manifest

SPACES = ["model-a", "model-b"]
DIMENSION = 128
# Less than the 57 MB by which a second full version would exceed the limit.
MAX_GROWTH_BEYOND_LIMIT_BYTES = 32 << 20


def read_memory_bytes(process, field):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(re.search(rf"{field}:\s+(\d+) kB", status)[1]) << 10


@pytest.mark.slow
def test_peak_resident_set_follows_the_limit(store, start_cluster):
    for seed, space in enumerate(SPACES):
        store.build_version(space, make_catalog(300_000, DIMENSION, seed, 24, space=space))
    segments = read_manifest(store, SPACES[0])["segments"]
    steady_bytes = sum(int(segment["blob"]["size_bytes"]) for segment in segments) // 2
    limit_bytes = int(1.4 * steady_bytes)
    cluster = start_cluster(nodes=6, index_memory_limit=limit_bytes)
    empty_bytes = {node: read_memory_bytes(node, "VmRSS") for node in cluster.nodes}

    cluster.run_command("rollout", SPACES[0])
    queries = dict.fromkeys(SPACES, make_queries(20, DIMENSION))
    with BackgroundLoad(cluster, queries, interval_s=0.1) as load:
        for space in reversed(SPACES):
            cluster.run_command("rollout", space, "--retain=0s", "--wait-for=complete")

    assert not load.list_errors()
    growth_bytes = [read_memory_bytes(node, "VmHWM") - empty_bytes[node] for node in cluster.nodes]
    print(f"limit {limit_bytes}, growth {growth_bytes}")
    assert steady_bytes < max(growth_bytes) <= limit_bytes + MAX_GROWTH_BEYOND_LIMIT_BYTES


def check_peaks(cluster, limit_bytes):
    peaks = [node.get_metric("lockstep_node_peak_index_bytes") for node in cluster.nodes]
    assert max(peaks) <= limit_bytes


def test_changes_stay_within_the_limit(store, start_cluster):
    model = make_item_model(6000)
    model.build_export(store, "v1")
    limit_bytes = int(0.7 * count_segment_bytes(store, "v1"))
    cluster = start_cluster(nodes=6, index_memory_limit=limit_bytes)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    changes = [make_put(row, 10**6 + row) for row in range(3000)]
    with pytest.raises(WriteError, match=r"RESOURCE_EXHAUSTED.*split it"):
        model.write_changes(cluster, *changes)
    with pytest.raises(WriteError, match=r"RESOURCE_EXHAUSTED.*memory"):
        for first in range(0, len(changes), 50):
            model.write_changes(cluster, *changes[first : first + 50], wait_until_visible=False)
    assert first > 0
    cluster.wait_for_status(lambda status: all(node["log_lag"] == 0 for node in status["nodes"]))
    check_peaks(cluster, limit_bytes)
    assert has_replica_count(cluster.get_status())
    model.check_cluster(cluster, "v1")


def test_replay_stays_within_the_limit(store, start_cluster):
    """A node returns with a limit that holds its segments, but not their changes."""
    model = make_item_model(6000)
    model.build_export(store, "v1")
    cluster = start_cluster(nodes=3)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    model.write_changes(cluster, *(make_put(row, 10**6 + row) for row in range(6000)))
    limit_bytes = int(1.2 * count_segment_bytes(store, "v1"))
    node = cluster.nodes[0]
    node.argv = replace_flags(node.argv, {"index-memory-limit": limit_bytes})
    node.restart(wait_until_ready=False)
    wait_until(lambda: "cannot replay the change log" in node.read_log())
    wait_until(lambda: node.get_metric("lockstep_node_replicas", state="warm") > 0)
    # A rolling restart must stop here, since the other nodes hold the remaining replicas.
    wait_until(lambda: "lost replicas" in node.request_http("GET", "/readyz").text)
    assert not node.request_http("GET", "/readyz").ok
    assert node.get_metric("lockstep_node_peak_index_bytes") <= limit_bytes
    model.check_cluster(cluster, "v1")
