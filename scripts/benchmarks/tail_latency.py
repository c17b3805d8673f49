#!/usr/bin/python3
"""Measures the query path under stragglers, failures and overload, and compares its policies.

Each scenario alternates its variants, and prints the median and the range of each figure. The
results are in docs/benchmarks.md.
"""

import argparse
import os
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from local_cluster import (
    BINARY,
    request_http,
    run_lockstep,
)
from testbed import SHARD_COUNT, Figures, Testbed, start_testbed


def measure_stragglers(arguments: argparse.Namespace, node_count: int) -> None:
    with start_testbed(arguments, node_count) as testbed:
        testbed.inject_faults(delay_probability=0.01, delay_ms=100)
        qps = arguments.qps * 12 / node_count
        testbed.compare_flags(qps, "--hedging=off", "--hedging=adaptive")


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
    "frontends": measure_frontends,
}


def build_version(directory: Path, item_count: int, binary: Path) -> None:
    if any(directory.glob("store/*/v1.json")):
        return
    data = directory / "data"
    run_lockstep("generate", "--output", data, "--items", item_count, "--distribution=trained")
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
    parser.add_argument("--nodes", type=int, default=12, help="of one thread each")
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
