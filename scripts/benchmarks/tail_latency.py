#!/usr/bin/python3
"""Measures the query path under stragglers, failures and overload, and compares its policies.

Each scenario alternates its variants, and prints the median and the range of each figure. The
results are in docs/benchmarks/tail-latency.md.
"""

import argparse
import contextlib
import os
import signal
import statistics
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from local_cluster import (
    BINARY,
    LocalCluster,
    get_cpu_seconds,
    read_metric,
    request_http,
    run_lockstep,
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
def start_testbed(arguments: argparse.Namespace, node_count: int = 12) -> Iterator[Testbed]:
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


def measure_stragglers(arguments: argparse.Namespace, node_count: int) -> None:
    with start_testbed(arguments, node_count) as testbed:
        testbed.inject_faults(delay_probability=0.01, delay_ms=100)
        qps = arguments.qps * 12 / node_count
        testbed.compare_flags(qps, "--hedging=off", "--hedging=adaptive", "--hedging=tied")


def measure_failure(testbed: Testbed, qps: float, fault: str) -> Figures:
    node = testbed.list_running("node")[0]
    slow_faults = {"slowdown": 5 * testbed.faults["slowdown"]}
    injectors: dict[str, Callable[[], object]] = {
        "none": lambda: None,
        "kill": partial(os.kill, node["pid"], signal.SIGKILL),
        "pause": partial(os.kill, node["pid"], signal.SIGSTOP),
        "slow": partial(request_http, node, "/v1/faults", slow_faults),
    }
    testbed.run_bench(qps, 1)
    threading.Timer(2, injectors[fault]).start()
    report = testbed.run_bench(qps, 10)
    if fault in ("kill", "pause"):
        testbed.restart_process(node["name"])
        while any(
            replica["state"] != "serving" or not entry["live"]
            for entry in testbed.cluster.get_status()["nodes"]
            for replica in entry["replicas"]
        ):
            time.sleep(0.2)
    testbed.inject_faults(**testbed.faults)
    names = ("p50_ms", "worst_window_p99_ms", "max_ms", "error_count")
    return {name: report[name] for name in names}


def measure_overload(testbed: Testbed, capacity: float) -> Figures:
    """Offers 60% of capacity throughout, and another 140% from the third to the ninth second."""
    flags = ("--burst-factor=1", "--window=250ms")
    with ThreadPoolExecutor() as pool:
        start_time = time.time() + 1
        base = pool.submit(
            testbed.run_bench, 0.6 * capacity, 12, f"--start-time={start_time}", *flags
        )
        surge_future = pool.submit(
            testbed.run_bench, 1.4 * capacity, 6, f"--start-time={start_time + 2}", *flags
        )
        time.sleep(start_time + 3 - time.time())
        before = testbed.read_counters()
        time.sleep(4)
        used = {name: value - before[name] for name, value in testbed.read_counters().items()}
    surge = surge_future.result()
    windows = base.result()["windows"]
    # The first second of the surge fills the queues, which would overstate the goodput.
    overloaded = windows[12:32] + surge["windows"][4:24]
    last_bad_index = max(
        (
            index
            for index, window in enumerate(windows)
            if window["error_count"] or window["p99_ms"] > 30
        ),
        default=0,
    )
    return {
        "goodput_percent": 100
        * sum(window["completed_count"] for window in overloaded)
        / 5
        / capacity,
        "p50_ms": surge["p50_ms"],
        "p99_ms": surge["p99_ms"],
        "timeout_count": surge["errors_by_code"].get("DEADLINE_EXCEEDED", 0),
        "recovery_seconds": max(0, (last_bad_index + 1) / 4 - 8),
        "sub_queries": used["sub_queries"] / used["shard_searches"] * SHARD_COUNT,
        "busy_cores": used["cpu"] / 4,
    }


def measure_near_capacity(arguments: argparse.Namespace, scenario: str) -> None:
    with start_testbed(arguments) as testbed:
        testbed.inject_faults(slowdown=arguments.slowdown)
        variants: dict[str, Callable[[], Figures]] = {}
        if scenario == "overload":
            # The rate at which queues begin to grow, so that twice as much is a real overload.
            capacity = testbed.find_capacity("p50_ms", 20, "--burst-factor=1")
            variants["all nodes"] = partial(measure_overload, testbed, capacity)
            testbed.compare_variants(variants)
            os.kill(
                testbed.processes.pop(testbed.list_running("node")[0]["name"])["pid"],
                signal.SIGKILL,
            )
            capacity = testbed.find_capacity("p50_ms", 20, "--burst-factor=1")
            variants = {"one down": partial(measure_overload, testbed, capacity)}
        else:
            capacity = testbed.find_capacity("p99_ms", 30)
            for fault in ("none", "kill", "pause", "slow"):
                variants[fault] = partial(measure_failure, testbed, 0.6 * capacity, fault)
        testbed.compare_variants(variants)


def measure_steady_load(arguments: argparse.Namespace) -> None:
    with start_testbed(arguments) as testbed:
        testbed.inject_faults(delay_probability=0.01, delay_ms=100)
        rates = (200, arguments.qps, 3 * arguments.qps)
        testbed.compare_variants(
            {f"{qps:.0f} QPS": partial(testbed.measure_load, qps) for qps in rates}
        )


def measure_flags(arguments: argparse.Namespace, flags: list[str]) -> None:
    with start_testbed(arguments) as testbed:
        testbed.compare_flags(arguments.qps, *flags)


def measure_frontends(arguments: argparse.Namespace) -> None:
    """Includes the gRPC library's server if the target lockstep_grpc_library has been built."""

    def measure(binary: Path, qps: float) -> Figures:
        testbed.restart_routers(binary=binary)
        figures = testbed.measure_load(qps)
        return {name: figures[name] for name in ("p50_ms", "p99_ms", "cpu_us")}

    with start_testbed(arguments) as testbed:
        testbed.compare_variants(
            {
                f"{binary.name} {qps:.0f} QPS": partial(measure, binary, qps)
                for qps in (200, arguments.qps, 3 * arguments.qps)
                for binary in (BINARY, BINARY.with_name("lockstep_grpc_library"))
                if binary.exists()
            }
        )


SCENARIOS: dict[str, Callable[[argparse.Namespace], None]] = {
    "stragglers-144": partial(measure_stragglers, node_count=144),
    "stragglers-12": partial(measure_stragglers, node_count=12),
    "steady": measure_steady_load,
    "failures": partial(measure_near_capacity, scenario="failures"),
    "overload": partial(measure_near_capacity, scenario="overload"),
    "fan-out": partial(measure_flags, flags=["--fan-out=fewest", "--fan-out=widest"]),
    "margin": partial(
        measure_flags, flags=[f"--truncation-margin={margin}" for margin in (0, 2, 3, 4, 1000)]
    ),
    "batching": partial(
        measure_flags,
        flags=["--batch-interval=0s", "--shared-choice-count=1", "--batch-interval=3ms"],
    ),
    "frontends": measure_frontends,
}


def build_version(directory: Path, item_count: int, binary: Path) -> None:
    if (directory / "store/versions/v1.json").exists():
        return
    data = directory / "data"
    run_lockstep("generate", "--output", data, "--items", item_count)
    run_lockstep(
        *("build", "--store", directory / "store", "--version=v1", "--space=a", "--index=ivf"),
        *("--vectors", data / "vectors.npy", "--queries", data / "calibration_queries.npy"),
        binary=binary,
    )
    (data / "vectors.npy").unlink()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--directory", type=Path, required=True, help="keeps the built version")
    parser.add_argument("--items", type=int, default=4_800_000)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=5, help="the length of a steady run")
    parser.add_argument("--qps", type=float, default=12_000, help="the rate of a steady run")
    parser.add_argument("--max-qps", type=float, default=40_000, help="above the capacity")
    parser.add_argument("--router-threads", type=int, default=2, help="in each of two routers")
    parser.add_argument(
        "--servers", type=int, help="in place of nodes and routers, with their threads"
    )
    parser.add_argument("--binary", type=Path, default=BINARY, help="the release to measure")
    parser.add_argument("--clients", type=int, default=4)
    parser.add_argument(
        "--slowdown",
        type=float,
        default=6,
        help="for failures and overload: multiplies the cost of every search, so that the nodes "
        "saturate before the load generator on the same machine does",
    )
    arguments = parser.parse_args()
    build_version(arguments.directory, arguments.items, arguments.binary)
    for name in arguments.scenarios:
        print(f"# {name}", flush=True)
        SCENARIOS[name](arguments)


if __name__ == "__main__":
    main()
