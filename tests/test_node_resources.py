"""What refreshes fetch, and what many cutovers leave behind."""

import contextlib
import os
import random
import re
import time
from pathlib import Path

import pytest
from harness import BackgroundLoad, make_catalog, make_queries, wait_until
from harness.binary import skip_outside_ci
from harness.etcd import run_etcdctl
from harness.files import get_file_sizes
from harness.process import list_threads

VERSION_COUNT = 4
SPACES = [f"model-{index}" for index in range(VERSION_COUNT)]
# Free memory in the allocator's caches would add up to 8 MiB of noise to a resident set.
ALLOCATOR_SETTINGS = {"MALLOC_CONF": "tcache:false,dirty_decay_ms:0"}
# In the second half of the long form, which is 10 kB per cutover for each process.
ALLOWED_STEADY_GROWTH_BYTES = 2_000_000
# The name of an admin call's thread, which the workers that it starts inherit.
CALL_THREAD_NAME = "grpc-call"
# gRPC adds such a thread whenever the others are delayed, up to two per core, and ends none.
GRPC_EXECUTOR_THREAD_NAME = "default-executo"
# Allows 3 workers, which is within the allowed growth of the thread count.
CONTROLLER_CORE_COUNT = 4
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


def test_controller_keeps_its_workers_between_validations(store, start_cluster):
    """Shutting them down can crash it; see journal/bug-controller-worker-shutdown.md."""
    if len(os.sched_getaffinity(0)) == 1:
        skip_outside_ci("a controller on one core has no workers")
    for seed, space in enumerate(SPACES[:2]):
        store.build_version(space, make_catalog(seed=seed, space=space))
    cluster = start_cluster()
    cluster.run_command("rollout", SPACES[0])
    cluster.run_command("rollout", SPACES[1], "--dry-run")
    threads = list_threads(cluster.controllers[0].pid, CALL_THREAD_NAME)
    cluster.run_command("rollout", SPACES[1], "--wait-for=complete", "--retain=0s")
    assert threads & list_threads(cluster.controllers[0].pid, CALL_THREAD_NAME)


def restart_with_few_workers(controller):
    """Its workers start on demand, up to one per core of its initial affinity mask.

    The mask is restored afterwards, so that the controller is not confined to busy cores.
    """
    cores = sorted(os.sched_getaffinity(0))
    initial_cores = random.sample(cores, min(len(cores), CONTROLLER_CORE_COUNT))
    controller.terminate()
    prefix = ["env", *(f"{name}={value}" for name, value in ALLOCATOR_SETTINGS.items())]
    prefix += ["taskset", "--cpu-list", ",".join(map(str, initial_cores))]
    controller.argv = [*prefix, *controller.argv]
    controller.restart()
    for thread_id in list_threads(controller.pid):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread_id, cores)


def measure_resources(cluster):
    """Returns figures by (resource, process name)."""
    figures = {}
    for process in cluster.nodes + cluster.routers + cluster.controllers:
        status = Path(f"/proc/{process.pid}/status").read_text()
        figures["resident_bytes", process.name] = int(re.search(r"VmRSS:\s+(\d+)", status)[1]) << 10
        executor_threads = list_threads(process.pid, GRPC_EXECUTOR_THREAD_NAME)
        assert len(executor_threads) <= 2 * os.cpu_count()
        figures["threads", process.name] = len(list_threads(process.pid) - executor_threads)
        figures["descriptors", process.name] = len(os.listdir(f"/proc/{process.pid}/fd"))
        figures["disk_bytes", process.name] = sum(
            get_file_sizes(process.data_directory / "blobs").values()
        )
    etcd = cluster.etcd_members[0]
    # The current keys and values. check_etcd_history bounds the rest of etcd's file.
    listing = run_etcdctl(etcd, "get", "--prefix", "", "--write-out=json").stdout
    figures["etcd_bytes", etcd.name] = len(listing)
    return figures


@pytest.mark.parametrize("cutover_count", [24, pytest.param(400, marks=pytest.mark.slow)])
def test_resources_are_flat_over_cutovers(store, start_cluster, cutover_count):
    for seed, space in enumerate(SPACES):
        store.build_version(space, make_catalog(item_count=40_000, seed=seed, space=space))
    store.environment |= ALLOCATOR_SETTINGS
    cluster = start_cluster(controller_flag=["--idle-period=0s"])
    restart_with_few_workers(cluster.controllers[0])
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

    def measure_minimum():
        """Omits what a process holds only briefly, such as the buffers of a call."""
        readings = [measure_resources(cluster) for _ in range(10)]
        return {key: min(reading[key] for reading in readings) for key in readings[0]}

    def wait_for_flat_resources(earlier, allowed):
        def list_grown_resources():
            return {
                key: (earlier[key], figure)
                for key, figure in measure_resources(cluster).items()
                if figure - earlier[key] > allowed.get(key[0], float("inf"))
            }

        try:
            wait_until(lambda: not list_grown_resources(), "flat resources", 20, interval_s=0.5)
        finally:
            print("grown:", list_grown_resources())

    with BackgroundLoad(cluster, dict.fromkeys(SPACES, make_queries(20)), interval_s=0.05) as load:
        run_cutovers(range(1, 2 * VERSION_COUNT + 1))
        baseline = measure_resources(cluster)
        run_cutovers(range(2 * VERSION_COUNT + 1, cutover_count // 2 + 1))
        halfway = measure_minimum()
        run_cutovers(range(cutover_count // 2 + 1, cutover_count + 1))
        final = measure_minimum()
    assert load.check_answers() == set(SPACES)
    print("before:", baseline, "halfway:", halfway, "final:", final, sep="\n")
    wait_for_flat_resources(baseline, allowed_growth)
    if "resident_bytes" in allowed_growth and cutover_count == 400:
        wait_for_flat_resources(halfway, {"resident_bytes": ALLOWED_STEADY_GROWTH_BYTES})
