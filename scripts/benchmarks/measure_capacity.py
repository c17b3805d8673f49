#!/usr/bin/python3
"""Builds generated items, and measures one layout's CPU time per query and p99 at rising rates.

Queries are drawn uniformly. The CPU time is that of all processes of the cluster. The rates end
early once 5% of the queries fail.
"""

import argparse
import resource
import tempfile
import time
from pathlib import Path

from local_cluster import BINARY, LocalCluster, request_http, run_lockstep, start_cluster

OVERLOAD_FRACTION = 0.05
STRAGGLERS = {"delay_probability": 0.01, "delay_ms": 100}


def build_version(data: Path, store: Path, arguments: argparse.Namespace) -> None:
    if not (data / "vectors.npy").exists():
        run_lockstep(
            "generate", "--output", data, "--items", arguments.items, "--distribution=trained"
        )
    start_time = time.monotonic()
    summary = run_lockstep(
        *("build", "--store", store, "--version=v1", "--space=a", "--index=ivf"),
        *("--vector-type=float16", "--vectors", data / "vectors.npy"),
        *("--queries", data / "calibration_queries.npy"),
        binary=arguments.binary,
    )
    peak_gib = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss / (1 << 20)
    print(f"{summary}built in {time.monotonic() - start_time:.0f} s and {peak_gib:.1f} GiB")


def measure_rates(cluster: LocalCluster, data: Path, arguments: argparse.Namespace) -> None:
    flags = ["--space=a", f"--queries={data}/queries.npy", "--zipf-exponent=0"]
    flags += [f"--batch-size={arguments.batch_size}"]
    cluster.run_bench(*flags, f"--qps={arguments.rates[0]}", "--duration=1s")
    print("QPS, CPU us, p50 ms, p99 ms, failed")
    for qps in arguments.rates:
        start_seconds = cluster.get_cpu_seconds()
        report = cluster.run_bench(*flags, f"--qps={qps}", f"--seed={qps}", "--duration=5s")
        cpu_us = 1e6 * (cluster.get_cpu_seconds() - start_seconds) / report["completed_count"]
        latencies = f"{report['p50_ms']:.1f}, {report['p99_ms']:.1f}"
        print(f"{qps}, {cpu_us:.0f}, {latencies}, {report['error_count']}", flush=True)
        if report["error_count"] > OVERLOAD_FRACTION * report["completed_count"]:
            return


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_option = parser.add_argument
    add_option("--directory", type=Path, required=True, help="keeps the items and the stores")
    add_option("--store-name", default="store", help="give each release its own")
    add_option("--binary", type=Path, default=BINARY, help="the release to measure")
    add_option("--items", type=int, default=45_000_000)
    add_option("--up-flags", type=str.split, default="--servers=1 --replicas=1")
    add_option("--rates", type=int, nargs="*", default=[], help="without any, only builds")
    add_option("--batch-size", type=int, default=1, help="queries per call")
    add_option("--stragglers", action="store_true", help="delays 1%% of node replies by 100 ms")
    arguments = parser.parse_args()
    data, store = arguments.directory / "data", arguments.directory / arguments.store_name
    if not any(store.glob("*/v1.json")):
        build_version(data, store, arguments)
    if not arguments.rates:
        return
    up_flags = arguments.up_flags + ["--enable-fault-injection"] * arguments.stragglers
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory), store, *up_flags, binary=arguments.binary) as cluster,
    ):
        cluster.run_command("rollout", "v1", "--wait-for=complete")
        index_bytes = sum(int(node["index_bytes"]) for node in cluster.get_status()["nodes"])
        print(f"{index_bytes / arguments.items:.1f} index bytes per item in all nodes")
        if arguments.stragglers:
            for node in cluster.list_processes("node"):
                request_http(node, "/v1/faults", STRAGGLERS)
        measure_rates(cluster, data, arguments)


if __name__ == "__main__":
    main()
