"""What refreshes fetch, and what many cutovers leave behind."""

import os
import re
import time
from pathlib import Path

import pytest
from harness import BackgroundLoad, make_catalog, make_queries, wait_until
from harness.etcd import run_etcdctl
from harness.files import get_file_sizes

VERSION_COUNT = 4
SPACES = [f"model-{index}" for index in range(VERSION_COUNT)]
# The routing table grows until it lists this many commands.
TABLE_HISTORY_LENGTH = 128
# Over 200 later cutovers: 20 kB per cutover.
ALLOWED_STEADY_GROWTH = {("resident_bytes", "controller-0"): 4 << 20}
# etcd keeps up to 10 s of history.
MAX_HISTORY_AGE_S = 20


def count_fetched_segments(cluster):
    return sum(
        node.get_metric("lockstep_node_segment_reads_total", source="remote")
        for node in cluster.nodes
    )


def test_refresh_of_6_shards_fetches_6_segments_per_replica(store, start_cluster):
    catalog = make_catalog(item_count=9600, shard_count=48)
    base = store.build_version("v1", catalog)
    shards = [0, 7, 8, 20, 33, 47]
    store.build_refresh("v2", base, catalog.perturb_shards(shards), shards)
    cluster = start_cluster(nodes=6)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    assert count_fetched_segments(cluster) == 48 * 3
    with BackgroundLoad(cluster, {"model-a": make_queries(20)}, k=300) as load:
        cluster.run_command("rollout", "v2", "--wait-for=complete", "--retain=0s")
        load.wait_for_queries()
    assert load.check_answers() == {"v1", "v2"}
    assert count_fetched_segments(cluster) == (48 + 6) * 3


def measure_resources(cluster):
    """Returns figures by (resource, process name)."""
    figures = {}
    for process in cluster.nodes + cluster.routers + cluster.controllers:
        status = Path(f"/proc/{process.pid}/status").read_text()
        figures["resident_bytes", process.name] = int(re.search(r"VmRSS:\s+(\d+)", status)[1]) << 10
        figures["threads", process.name] = int(re.search(r"Threads:\s+(\d+)", status)[1])
        figures["descriptors", process.name] = len(os.listdir(f"/proc/{process.pid}/fd"))
        figures["disk_bytes", process.name] = sum(
            get_file_sizes(process.data_directory / "blobs").values()
        )
    etcd = cluster.etcd_members[0]
    # The file also holds up to 10 s of history, which grows with the machine's speed. etcd updates
    # the pages in use with a write.
    run_etcdctl(etcd, "put", "/test/key", "")
    figures["etcd_bytes", etcd.name] = etcd.get_metric("etcd_mvcc_db_total_size_in_use_in_bytes")
    return figures


@pytest.mark.parametrize("cutover_count", [24, pytest.param(400, marks=pytest.mark.slow)])
def test_resources_are_flat_over_cutovers(store, start_cluster, cutover_count):
    for seed, space in enumerate(SPACES):
        store.build_version(space, make_catalog(item_count=40_000, seed=seed, space=space))
    cluster = start_cluster(controller_flag=["--idle-period=0s"])
    cluster.run_command("rollout", SPACES[0])
    # A leak of one version per cutover would be 100 MB in the short form.
    allowed_growth = {"threads": 8, "descriptors": 8, "disk_bytes": 0, "etcd_bytes": 1 << 20}
    # AddressSanitizer keeps freed memory in quarantine.
    if "asan" not in cluster.nodes[0].argv[0]:
        allowed_growth["resident_bytes"] = 16 << 20

    etcd_revisions = []

    def check_etcd_history():
        """The size of etcd's file is bounded only if it compacts during cutovers too."""
        etcd, now = cluster.etcd_members[0], time.monotonic()
        compacted_revision = etcd.get_metric("etcd_debugging_mvcc_compact_revision")
        for sample_time, revision in etcd_revisions:
            assert revision <= compacted_revision or now - sample_time < MAX_HISTORY_AGE_S
        etcd_revisions.append((now, etcd.get_metric("etcd_debugging_mvcc_current_revision")))

    def run_cutovers(numbers):
        for number in numbers:
            name = SPACES[number % VERSION_COUNT]
            cluster.run_command("rollout", name, "--wait-for=complete", "--retain=0s")
            check_etcd_history()

    def list_grown_resources():
        return {
            key: (baseline[key], figure)
            for key, figure in measure_resources(cluster).items()
            if figure - baseline[key] > allowed_growth.get(key[0], float("inf"))
        }

    with BackgroundLoad(cluster, dict.fromkeys(SPACES, make_queries(20)), interval_s=0.05) as load:
        run_cutovers(range(1, 2 * VERSION_COUNT + 1))
        baseline = measure_resources(cluster)
        run_cutovers(range(2 * VERSION_COUNT + 1, cutover_count // 2 + 1))
        halfway = measure_resources(cluster)
        run_cutovers(range(cutover_count // 2 + 1, cutover_count + 1))
        final = measure_resources(cluster)
    assert load.check_answers() == set(SPACES)
    print("before:", baseline, "halfway:", halfway, "final:", final, sep="\n")
    try:
        wait_until(lambda: not list_grown_resources(), "flat resources", 20, interval_s=0.5)
    finally:
        print("grown:", list_grown_resources())
    if cutover_count // 2 > TABLE_HISTORY_LENGTH:
        for key, allowed_bytes in ALLOWED_STEADY_GROWTH.items():
            if key[0] in allowed_growth:
                assert final[key] - halfway[key] <= allowed_bytes, key
