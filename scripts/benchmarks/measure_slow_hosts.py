#!/usr/bin/python3
"""Measures the failed queries of a cluster in which some mirrors of one set have less CPU time.

Each node runs in a control group of its own, below --cgroup, with a CPU quota. The store must have
version v1 in space a; measure_capacity.py builds one. See journal/slow-hosts.md.
"""

import argparse
import json
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from local_cluster import BINARY, LocalCluster, get_cpu_seconds, request_http, start_cluster

QUOTA_PERIOD_US = 10_000
REPLICA_COUNT = 3


@contextmanager
def create_cgroup(path: Path) -> Iterator[None]:
    path.mkdir()
    try:
        (path / "cpu.cfs_period_us").write_text(str(QUOTA_PERIOD_US))
        yield
    finally:
        path.rmdir()


def read_index_bytes(store: Path) -> int:
    segments = json.loads(next(store.glob("*/v1.json")).read_text())["segments"]
    return sum(int(s["blob"]["size_bytes"]) + int(s.get("merged_size_bytes", 0)) for s in segments)


def list_mirror_sets(status: dict[str, Any]) -> list[list[str]]:
    names_by_shard: dict[int, list[str]] = {}
    for node in status["nodes"]:
        first_shard = min(replica["shard"] for replica in node["replicas"])
        names_by_shard.setdefault(first_shard, []).append(node["name"])
    return list(names_by_shard.values())


def measure_windows(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    sets = list_mirror_sets(cluster.get_status())
    pids = {node["name"]: node["pid"] for node in cluster.list_processes("node")}
    for name, pid in pids.items():
        (arguments.cgroup / name / "cgroup.procs").write_text(str(pid))
    flags = ["--space=a", f"--queries={arguments.queries}", "--zipf-exponent=0", "--k=300"]
    flags += [f"--qps={arguments.qps}", "--duration=5s", "--burst-factor=1"]
    print("window, failed %, p50 ms, p99 ms, auxiliary replicas, cores of each set's nodes")
    for window in range(arguments.windows):
        slow_set = sets[window // arguments.move_period % len(sets)]
        for name in pids:
            is_slow = name in slow_set[: arguments.slow_count]
            cores = arguments.cores * (arguments.slow_speed if is_slow else 1)
            quota_file = arguments.cgroup / name / "cpu.cfs_quota_us"
            quota_file.write_text(str(round(cores * QUOTA_PERIOD_US)))
        start_seconds = {name: get_cpu_seconds(pid) for name, pid in pids.items()}
        report = cluster.run_bench(*flags, f"--seed={window}")
        usage = " | ".join(
            " ".join(f"{(get_cpu_seconds(pids[name]) - start_seconds[name]) / 5:.2f}" for name in s)
            for s in sets
        )
        nodes = cluster.get_status()["nodes"]
        auxiliary_count = sum(len(node.get("auxiliary_replicas", [])) for node in nodes)
        failed_percent = (
            100 * report["error_count"] / (report["error_count"] + report["completed_count"])
        )
        latencies = f"{report['p50_ms']:.0f}, {report['p99_ms']:.0f}"
        print(
            f"{window}, {failed_percent:.1f}, {latencies}, {auxiliary_count}, {usage}", flush=True
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_option = parser.add_argument
    add_option("--store", type=Path, required=True)
    add_option("--queries", type=Path, required=True)
    add_option("--cgroup", type=Path, required=True, help="an empty, writable cgroup v1 cpu group")
    add_option("--qps", type=int, required=True)
    add_option("--slowdown", type=float, default=10, help="multiplies the CPU time of a search")
    add_option("--binary", type=Path, default=BINARY, help="the release to measure")
    add_option("--memory-ratio", type=float, default=1.4, help="1.15 leaves none for a copy")
    add_option("--nodes", type=int, default=12)
    add_option("--cores", type=float, default=0.35, help="the quota of a normal node")
    add_option("--slow-count", type=int, default=2, help="the slow nodes of the set")
    add_option("--slow-speed", type=float, default=0.3, help="their share of --cores")
    add_option("--windows", type=int, default=8, help="of 5 s each")
    add_option("--move-period", type=int, default=1000, help="windows until another set is slow")
    arguments = parser.parse_args()
    limit_bytes = round(
        arguments.memory_ratio * REPLICA_COUNT * read_index_bytes(arguments.store) / arguments.nodes
    )
    up_flags = [f"--nodes={arguments.nodes}", f"--index-memory-limit={limit_bytes}"]
    up_flags += ["--routers=1", "--controllers=1", "--etcd-members=1", "--node-flag=--threads=1"]
    up_flags += ["--enable-fault-injection"]
    with (
        ExitStack() as cgroups,
        tempfile.TemporaryDirectory() as directory,
        start_cluster(
            Path(directory), arguments.store, *up_flags, binary=arguments.binary
        ) as cluster,
    ):
        cluster.run_command("rollout", "v1", "--wait-for=complete")
        for node in cluster.list_processes("node"):
            cgroups.enter_context(create_cgroup(arguments.cgroup / node["name"]))
            request_http(node, "/v1/faults", {"slowdown": arguments.slowdown})
        measure_windows(cluster, arguments)


if __name__ == "__main__":
    main()
