#!/usr/bin/python3
"""Rolls out a version in a new space under open-loop load, and prints one JSON line of figures.

Each node is pinned to cores of its own, so that staging competes with queries as it does on a
separate machine. The results are in docs/benchmarks.md.
"""

import argparse
import contextlib
import json
import os
import signal
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any
from urllib.error import HTTPError

import numpy as np
import psutil
from local_cluster import (
    BINARY,
    LocalCluster,
    read_metric,
    request_http,
    run_lockstep,
    start_cluster,
)

VERSIONS = ("a", "b")
SHARD_COUNT = 48
HOT_SHARD_COUNT = 6
WINDOW_SECONDS = 5
LATENCY_TARGET_MS = 30
MEBIBYTE = 1 << 20


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="keeps the built versions")
    parser.add_argument("--items", type=int, default=4_800_000)
    parser.add_argument("--index", default="ivf")
    parser.add_argument("--skew", type=float, default=1, help="the relative size of 6 hot shards")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--node-cores", type=int, default=1, help="0 pins nothing")
    parser.add_argument("--limit-factor", type=float, default=1.4, help="times steady memory")
    parser.add_argument("--qps", type=float, help="replaces --load-fraction")
    parser.add_argument("--load-fraction", type=float, default=0.6, help="of measured capacity")
    parser.add_argument("--steady-seconds", type=int, default=20)
    parser.add_argument("--cold-seconds", type=int, default=0, help="new replicas are 5x slower")
    parser.add_argument("--force", action="store_true", help="overrides the capacity gate")
    parser.add_argument("--node-flag", action="append", default=[])
    parser.add_argument("--router-flag", action="append", default=[])
    parser.add_argument("--stop-after", choices=["build", "capacity", "steady"])
    return parser.parse_args()


def build_versions(arguments: argparse.Namespace) -> Path:
    """Returns the store, which holds the same items in the spaces a and b."""
    directory: Path = arguments.directory / f"{arguments.index}-{arguments.items}-{arguments.skew}"
    store = directory / "store"
    for space_seed, name in enumerate(VERSIONS, 1):
        if (store / "manifests" / f"{name}.json").exists():
            continue
        source = directory / name
        run_lockstep(
            "generate",
            f"--output={source}",
            f"--items={arguments.items}",
            "--distribution=trained",
            "--space-seed",
            space_seed,
        )
        weights = np.where(np.arange(SHARD_COUNT) < HOT_SHARD_COUNT, arguments.skew, 1)
        shards = np.random.default_rng(0).choice(
            SHARD_COUNT, arguments.items, p=weights / sum(weights)
        )
        np.save(source / "shards.npy", shards)
        run_lockstep(
            *("build", "--store", store, "--version", name, "--space", name),
            *("--vectors", source / "vectors.npy", "--shard-assignment", source / "shards.npy"),
            *("--index", arguments.index, "--queries", source / "calibration_queries.npy"),
        )
        (source / "vectors.npy").unlink()
    return store


def compute_steady_bytes(store: Path, *layout_flags: str) -> int:
    """Returns the index bytes of the fullest node with one version, as the planner places it."""
    with (
        tempfile.TemporaryDirectory(dir=store.parent) as directory,
        start_cluster(Path(directory), store, *layout_flags, "--etcd-members=1") as cluster,
    ):
        plan = json.loads(cluster.run_command("rollout", VERSIONS[0], "--dry-run", "--json"))
    return max(int(node["final_index_bytes"]) for node in plan["nodes"])


def pin_processes(cluster: LocalCluster, node_core_count: int, cores: list[int]) -> None:
    """Gives each node cores of its own. Everything else, this process included, shares the rest."""
    nodes = cluster.list_processes("node")
    shared_cores = cores[len(nodes) * node_core_count :]
    if not shared_cores:
        raise SystemExit(f"{len(cores)} cores are too few for --node-cores {node_core_count}")
    os.sched_setaffinity(0, shared_cores)
    for process in cluster.list_processes():
        process_cores = shared_cores
        if process in nodes:
            process_cores = cores[nodes.index(process) * node_core_count :][:node_core_count]
        for thread in psutil.Process(process["pid"]).threads():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, process_cores)


def list_query_flags(store: Path) -> list[str]:
    return [
        flag
        for name in VERSIONS
        for flag in ("--space", name, "--queries", str(store.parent / name / "queries.npy"))
    ]


def measure_capacity(cluster: LocalCluster, store: Path) -> float:
    """Returns, within 5%, the highest rate that holds the target after its first second."""

    def is_sustained(qps: float) -> bool:
        flags = [*list_query_flags(store), f"--qps={qps}", "--duration=3s", "--window=1s"]
        windows = cluster.run_bench(*flags)["windows"][1:3]
        return all(
            window["error_count"] == 0 and window["p99_ms"] <= LATENCY_TARGET_MS
            for window in windows
        )

    qps = 500.0
    while is_sustained(qps * 2):
        qps *= 2
    for factor in (2**0.5, 2**0.25, 2**0.125, 2**0.0625):
        if is_sustained(qps * factor):
            qps *= factor
    return qps


def fetch_leader_status(cluster: LocalCluster) -> dict[str, Any] | None:
    """Returns None during an election. Unlike `lockstep status`, starts no process."""
    for controller in cluster.list_processes("controller"):
        with contextlib.suppress(HTTPError):
            return dict(json.loads(request_http(controller, "/v1/status")))
    return None


@dataclass
class RolloutObserver:
    """The extremes of the cluster's status over a rollout."""

    cluster: LocalCluster
    start_time: float = field(default_factory=time.monotonic)
    active_seconds: float | None = None
    min_serving_count: int = 3
    peak_index_bytes: int = 0

    def sample_status(self) -> None:
        status = fetch_leader_status(self.cluster)
        if status is None:
            return
        if self.active_seconds is None and status["active"]["version"] == VERSIONS[1]:
            self.active_seconds = time.monotonic() - self.start_time
        counts = Counter(
            replica["shard"]
            for node in status["nodes"]
            for replica in node["replicas"]
            if replica["state"] == "REPLICA_STATE_SERVING"
            and replica["version"] == status["active"]["version"]
        )
        self.min_serving_count = min(
            self.min_serving_count, *(counts[i] for i in range(SHARD_COUNT))
        )
        self.peak_index_bytes = max(int(node["peak_index_bytes"]) for node in status["nodes"])


def get_memory_figure(pid: int, name: str) -> int:
    """Returns a field of /proc/PID/status, in bytes."""
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) << 10 for line in lines if line.startswith(f"{name}:"))


def measure_memory(cluster: LocalCluster) -> dict[str, float]:
    """Returns the largest excess of a node's resident set over its index and spare bytes."""
    processes = {process["name"]: process for process in cluster.list_processes("node")}
    peak_excesses, final_excesses = [], []
    for node in cluster.get_status()["nodes"]:
        process = processes[node["name"]]
        # Read first: the spare bytes only fall, so this order cannot understate the excess.
        resident_bytes = get_memory_figure(process["pid"], "VmRSS")
        spare_bytes = read_metric(process, "lockstep_node_spare_bytes")
        final_excesses.append(resident_bytes - spare_bytes - int(node["index_bytes"]))
        peak_bytes = get_memory_figure(process["pid"], "VmHWM")
        peak_excesses.append(peak_bytes - int(node["peak_index_bytes"]))
    return {
        "peak_rss_excess_mib": max(peak_excesses) / MEBIBYTE,
        "final_rss_excess_mib": max(final_excesses) / MEBIBYTE,
    }


def run_rollout(cluster: LocalCluster, cold_seconds: int, is_forced: bool) -> dict[str, Any]:
    if cold_seconds > 0:
        for node in cluster.list_processes("node"):
            faults = {"cold_slowdown": 5, "cold_duration_ms": cold_seconds * 1000}
            request_http(node, "/v1/faults", faults)
    observer = RolloutObserver(cluster)
    # With cold replicas, the waves that restore the replica count would only repeat the first.
    phase = "active" if cold_seconds > 0 else "complete"
    command = [BINARY, "rollout", VERSIONS[1], f"--wait-for={phase}", "--retain=5s"]
    command += ["--force"] * is_forced
    with subprocess.Popen(
        [*map(str, command), f"--cluster={cluster.cluster_file}"], stdout=subprocess.DEVNULL
    ) as rollout:
        while rollout.poll() is None:
            observer.sample_status()
            time.sleep(0.5)
    if rollout.returncode != 0:
        raise SystemExit(f"lockstep rollout exited with status {rollout.returncode}")
    observer.sample_status()
    time.sleep(2 * WINDOW_SECONDS)
    return {
        "active_s": observer.active_seconds,
        "min_serving_replicas": observer.min_serving_count,
        "peak_index_mib": observer.peak_index_bytes / MEBIBYTE,
        **measure_memory(cluster),
    }


def measure_under_load(
    cluster: LocalCluster, store: Path, qps: float, arguments: argparse.Namespace
) -> dict[str, Any]:
    command = [str(BINARY), "bench", "--json", f"--qps={qps}", "--duration=1h"]
    command += [f"--cluster={cluster.cluster_file}", *list_query_flags(store)]
    rollout_seconds = 0.0
    with subprocess.Popen(command, stdout=subprocess.PIPE) as bench:
        try:
            time.sleep(WINDOW_SECONDS)
            start_cpu_seconds = cluster.get_cpu_seconds("node")
            time.sleep(arguments.steady_seconds + 1)
            cpu_seconds = cluster.get_cpu_seconds("node") - start_cpu_seconds
            figures = {
                "node_us_per_query": 1e6 * cpu_seconds / qps / (arguments.steady_seconds + 1)
            }
            if arguments.stop_after != "steady":
                start_time = time.monotonic()
                figures |= run_rollout(cluster, arguments.cold_seconds, arguments.force)
                rollout_seconds = time.monotonic() - start_time
                # The control: as long a period without a rollout.
                time.sleep(rollout_seconds + WINDOW_SECONDS)
        finally:
            bench.send_signal(signal.SIGINT)
            report = json.loads(bench.communicate()[0])
    steady_count = arguments.steady_seconds // WINDOW_SECONDS
    # The first window opens connections and grows buffers, and the last is incomplete.
    windows = report["windows"][1:-1]
    steady_p99s_ms = [window["p99_ms"] for window in windows[:steady_count]]
    steady_p99_ms = statistics.median(steady_p99s_ms)
    later_p99s_ms = [window["p99_ms"] for window in windows[steady_count:] or windows]
    rollout_count = int(rollout_seconds // WINDOW_SECONDS) or len(later_p99s_ms)
    worst_p99_ms = max(later_p99s_ms[:rollout_count])
    control_p99_ms = max(later_p99s_ms[-rollout_count:])
    return figures | {
        "error_count": report["error_count"],
        "p50_ms": report["p50_ms"],
        "steady_p99_ms": steady_p99_ms,
        "worst_p99_ms": worst_p99_ms,
        "control_p99_ms": control_p99_ms,
        "p99_ratio": worst_p99_ms / control_p99_ms,
        "window_p99_ms": " ".join(f"{window['p99_ms']:.3g}" for window in windows),
    }


def main() -> None:
    arguments = parse_arguments()
    store = build_versions(arguments)
    if arguments.stop_after == "build":
        return
    steady_bytes = compute_steady_bytes(store, f"--nodes={arguments.nodes}")
    node_flags = [f"--threads={max(1, arguments.node_cores)}", *arguments.node_flag]
    up_flags = [
        *(f"--nodes={arguments.nodes}", "--enable-fault-injection"),
        f"--index-memory-limit={int(steady_bytes * arguments.limit_factor)}",
        *(
            "--controller-flag=--idle-period=1s",
            *(f"--router-flag={flag}" for flag in arguments.router_flag),
        ),
        *(f"--node-flag={flag}" for flag in node_flags),
    ]
    with (
        tempfile.TemporaryDirectory(dir=store.parent) as directory,
        start_cluster(Path(directory), store, *up_flags) as cluster,
    ):
        cluster.run_command("rollout", VERSIONS[0], "--wait-for=complete")
        if arguments.node_cores > 0:
            pin_processes(cluster, arguments.node_cores, sorted(os.sched_getaffinity(0)))
        figures: dict[str, Any] = {
            "steady_index_mib": steady_bytes / MEBIBYTE,
            "qps": arguments.qps,
        }
        if arguments.qps is None:
            figures["capacity_qps"] = measure_capacity(cluster, store)
            figures["qps"] = arguments.load_fraction * figures["capacity_qps"]
        if arguments.stop_after != "capacity":
            figures |= measure_under_load(cluster, store, figures["qps"], arguments)
    rounded = {
        key: round(value, 2) if isinstance(value, float) else value
        for key, value in figures.items()
    }
    print(json.dumps(rounded))


if __name__ == "__main__":
    main()
