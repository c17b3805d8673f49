"""A local cluster for tail_latency.py, and the measurements that its scenarios share."""

import argparse
import contextlib
import os
import signal
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

from local_cluster import (
    LocalCluster,
    get_cpu_seconds,
    read_metric,
    request_http,
    start_cluster,
)

Figures = dict[str, float]
SHARD_COUNT = 48
COUNTERS = ("sub_queries", "shard_searches", "hedged_shard_searches", "second_rounds", "frames")


class Testbed:
    """A cluster whose routers and nodes can be restarted with other flags."""

    def __init__(self, cluster: LocalCluster, arguments: argparse.Namespace) -> None:
        self.cluster = cluster
        self.arguments = arguments
        self.processes = {entry["name"]: entry for entry in cluster.list_processes()}
        self.children: dict[str, subprocess.Popen[bytes]] = {}
        self.faults: dict[str, float] = {}

    def list_running(self, role: str) -> list[dict[str, Any]]:
        names = [entry["name"] for entry in self.cluster.list_processes(role)]
        return [self.processes[name] for name in names if name in self.processes]

    def restart_process(self, name: str, *flags: str, binary: Path | None = None) -> None:
        process = self.processes[name]
        with contextlib.suppress(ProcessLookupError):
            os.kill(process["pid"], signal.SIGKILL)
        if name in self.children:
            self.children[name].wait()
        time.sleep(0.3)
        command = [binary or self.cluster.binary, *process["argv"][1:], *flags]
        self.children[name] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        process["pid"] = self.children[name].pid
        for _ in range(600):
            with contextlib.suppress(OSError):
                request_http(process, "/readyz")
                return
            time.sleep(0.05)
        raise TimeoutError(f"{name} did not become ready")

    def restart_routers(self, *flags: str, binary: Path | None = None) -> None:
        for router in self.cluster.list_processes("router"):
            self.restart_process(router["name"], *flags, binary=binary)
        self.inject_faults(**self.faults)

    def inject_faults(self, **faults: float) -> None:
        self.faults = faults
        for node in self.cluster.list_processes("node"):
            request_http(node, "/v1/faults", faults)

    def run_bench(self, qps: float, seconds: float, *flags: str) -> dict[str, Any]:
        # Without the client's own hedging, the figures are those of the router alone. A server that
        # fails is also a router, which only the client can avoid.
        flags += () if self.arguments.servers else ("--disable-hedging",)
        return self.cluster.run_bench(
            *("--space=a", "--queries", self.arguments.directory / "data/queries.npy"),
            *(f"--qps={qps}", f"--duration={seconds}s"),
            *(f"--clients={self.arguments.clients}", *flags),
        )

    def read_counters(self) -> Figures:
        routers = self.list_running("router")
        counters = {
            name: sum(read_metric(router, f"lockstep_router_{name}_total") for router in routers)
            for name in COUNTERS
        }
        pids = {entry["pid"] for entry in routers + self.list_running("node")}
        return counters | {"cpu": sum(map(get_cpu_seconds, pids))}

    def measure_load(self, qps: float, *flags: str) -> Figures:
        self.run_bench(qps, 1)
        before = self.read_counters()
        report = self.run_bench(qps, self.arguments.seconds, *flags)
        used = {name: value - before[name] for name, value in self.read_counters().items()}
        query_count = report["completed_count"]
        hedged_count = used["hedged_shard_searches"]
        return {name: report[name] for name in ("p50_ms", "p99_ms", "p999_ms", "error_count")} | {
            "late_percent": 100 * report["late_fraction"],
            "extra_work_percent": 100 * hedged_count / (used["shard_searches"] - hedged_count),
            "sub_queries": used["sub_queries"] / query_count,
            "second_round_percent": 100 * used["second_rounds"] / query_count,
            "cpu_us": 1e6 * used["cpu"] / query_count,
        }

    def find_capacity(self, figure: str, limit_ms: float, *flags: str) -> float:
        """Returns the highest rate, within 3%, with no error and a figure of at most limit_ms."""
        low, high = 0.0, self.arguments.max_qps
        while high - low > 0.03 * high:
            qps = (low + high) / 2
            report = self.run_bench(qps, 3, *flags)
            is_sustained = report["error_count"] == 0 and report[figure] <= limit_ms
            low, high = (qps, high) if is_sustained else (low, qps)
        print(f"capacity: {low:.0f} QPS")
        return low

    def compare_variants(self, variants: dict[str, Callable[[], Figures]]) -> None:
        runs: dict[str, list[Figures]] = defaultdict(list)
        for _ in range(self.arguments.runs):
            for name, measure in variants.items():
                runs[name].append(measure())
        print("variant", *next(iter(runs.values()))[0], sep=" | ")
        for name, figures in runs.items():
            columns = [[run[figure] for run in figures] for figure in figures[0]]
            print(name, *map(format_runs, columns), sep=" | ", flush=True)

    def compare_flags(self, qps: float, *flags: str) -> None:
        def measure(flag: str) -> Figures:
            self.restart_routers(*flag.split())
            return self.measure_load(qps)

        self.compare_variants({flag.replace("--", ""): partial(measure, flag) for flag in flags})


def format_runs(values: list[float]) -> str:
    low, median, high = (
        f"{value:.3g}" if value < 1000 else f"{value:.0f}"
        for value in (min(values), statistics.median(values), max(values))
    )
    return median if low == high else f"{median} ({low}-{high})"


@contextlib.contextmanager
def start_testbed(arguments: argparse.Namespace, node_count: int = 0) -> Iterator[Testbed]:
    node_count = node_count or arguments.nodes
    flags = [f"--nodes={node_count}", "--node-flag=--threads=1"]
    flags += [f"--router-flag=--threads={arguments.router_threads}"]
    if arguments.servers:
        thread_count = (node_count + 2 * arguments.router_threads) // arguments.servers
        flags = [f"--servers={arguments.servers}", f"--server-flag=--threads={thread_count}"]
    flags += ["--enable-fault-injection", "--controllers=1"]
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
        start_cluster(
            Path(directory), arguments.directory / "store", *flags, binary=arguments.binary
        ) as cluster,
    ):
        testbed = Testbed(cluster, arguments)
        try:
            cluster.run_command("rollout", "v1", "--wait-for=complete")
            yield testbed
        finally:
            for child in testbed.children.values():
                child.kill()
                child.wait()
