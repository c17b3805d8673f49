#!/usr/bin/python3
"""Measures what tags, a blocklist and TLS add to the CPU time of unfiltered queries.

Each run starts two clusters, one of them with the feature. Both take the same load at the same
time, so that other work on the machine slows them alike. A run without a feature shows the noise.
"""

import argparse
import os
import secrets
import shutil
import statistics
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import numpy as np
from local_cluster import LocalCluster, start_cluster
from tagged_catalog import SPACE, build_catalog

UP_FLAGS = [
    *("--nodes=2", "--replicas=1", "--routers=1", "--controllers=1", "--etcd-members=1"),
    *("--node-flag=--threads=1", "--router-flag=--threads=1"),
]
FEATURES = ["none", "tags", "blocklist", "long-blocklist", "full-blocklist", "tls"]


def create_credentials(directory: Path) -> tuple[list[str], list[str]]:
    """Returns the flags of the servers and of the clients. The certificate signs itself."""
    certificate, key = directory / "certificate.pem", directory / "key.pem"
    options = ["-x509", "-noenc", "-subj", "/CN=lockstep", "-addext", "subjectAltName=IP:127.0.0.1"]
    command = ["openssl", "req", *options, "-out", str(certificate), "-keyout", str(key)]
    subprocess.run(command, check=True, capture_output=True)
    client_flags = [f"--tls-ca={certificate}"]
    for name in ("search-token", "admin-token"):
        (directory / name).write_text(secrets.token_hex(32))
        client_flags.append(f"--{name}-file={directory / name}")
    return [f"--tls-certificate={certificate}", f"--tls-key={key}", *client_flags], client_flags


def start_feature_cluster(
    feature: str, catalog_directory: Path, stack: ExitStack
) -> tuple[LocalCluster, list[str]]:
    """Returns the cluster and the flags of its clients."""
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=catalog_directory)))
    # A store keeps its cluster's blocklist, so each cluster has a copy.
    store = shutil.copytree(catalog_directory / "store", directory / "store", copy_function=os.link)
    server_flags, client_flags = create_credentials(directory) if feature == "tls" else ([], [])
    cluster = stack.enter_context(
        start_cluster(directory / "cluster", store, *UP_FLAGS, *server_flags)
    )
    version = "tagged" if feature == "tags" else "plain"
    cluster.run_command("rollout", version, "--wait-for=complete", *client_flags)
    if feature.endswith("blocklist"):
        cluster.run_command("blocklist", "add", "--file", catalog_directory / f"{feature}.txt")
    return cluster, client_flags


def measure_cpu_microseconds(cluster: LocalCluster, bench_flags: list[str]) -> float:
    # The first load warms the routers' estimates and the nodes' caches.
    cluster.run_bench(*bench_flags, "--duration=3s", "--seed=1")
    start_seconds = cluster.get_cpu_seconds()
    report = cluster.run_bench(*bench_flags, "--duration=10s", "--seed=2")
    if report["error_count"] > 0:
        print(f"failed queries: {report['errors_by_code']}", flush=True)
    return float(1e6 * (cluster.get_cpu_seconds() - start_seconds) / report["completed_count"])


def measure_pair(features: list[str], directory: Path, qps: int) -> list[float]:
    load_flags = [f"--space={SPACE}", f"--queries={directory / 'queries.npy'}", f"--qps={qps}"]
    with ExitStack() as stack, ThreadPoolExecutor(len(features)) as executor:
        started = [start_feature_cluster(feature, directory, stack) for feature in features]
        costs = [
            executor.submit(measure_cpu_microseconds, cluster, load_flags + client_flags)
            for cluster, client_flags in started
        ]
        return [cost.result() for cost in costs]


def prepare_catalog(directory: Path, item_count: int) -> None:
    blocked_ids = build_catalog(directory, item_count)
    item_ids = np.random.default_rng(0).permutation(np.load(directory / "ids.npy"))
    blocklists = {
        "blocklist": blocked_ids[: item_count // 100],
        "long-blocklist": blocked_ids,
        "full-blocklist": item_ids[: min(len(blocked_ids), item_count // 4)],
    }
    for feature, ids in blocklists.items():
        (directory / f"{feature}.txt").write_text("\n".join(map(str, ids)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="keeps the catalog")
    parser.add_argument("--items", type=int, default=4_800_000)
    parser.add_argument("--qps", type=int, default=5000)
    parser.add_argument("--runs", type=int, default=6)
    parser.add_argument("--features", nargs="+", choices=FEATURES, default=FEATURES)
    arguments = parser.parse_args()
    directory = arguments.directory.resolve()
    if not directory.exists():
        prepare_catalog(directory, arguments.items)
    costs: dict[str, list[list[float]]] = {feature: [] for feature in arguments.features}
    for run in range(arguments.runs):
        # The cluster that starts first alternates.
        step = 1 if run % 2 == 0 else -1
        for feature, pairs in costs.items():
            pairs.append(measure_pair(["none", feature][::step], directory, arguments.qps)[::step])
            print(f"run {run}, {feature}: {pairs[-1][0]:.1f} and {pairs[-1][1]:.1f} us", flush=True)
    print("| Feature | CPU µs per query without it | Change, median (range) |")
    print("|---|---|---|")
    for feature, pairs in costs.items():
        changes = [cost / base_cost - 1 for base_cost, cost in pairs]
        change = f"{statistics.median(changes):+.1%} ({min(changes):+.1%} to {max(changes):+.1%})"
        print(f"| {feature} | {statistics.median(pair[0] for pair in pairs):.0f} | {change} |")


if __name__ == "__main__":
    main()
