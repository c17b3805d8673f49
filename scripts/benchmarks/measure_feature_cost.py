#!/usr/bin/python3
"""Measures what tags, a blocklist and TLS add to the CPU time of unfiltered queries.

One cluster runs per configuration. All take the same load at the same time, so that other work on
the machine slows them alike. A second baseline cluster shows the noise.
"""

import argparse
import secrets
import statistics
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from local_cluster import LocalCluster, start_cluster
from tagged_catalog import SPACE, build_catalog

UP_FLAGS = [
    *("--nodes=3", "--routers=1", "--controllers=1", "--etcd-members=1"),
    *("--node-flag=--threads=1", "--router-flag=--threads=1"),
]
CONFIGURATIONS = [
    "baseline",
    "baseline again",
    "tags",
    "1% blocked",
    "1,000,000 blocked ids",
    "TLS and tokens",
]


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


def measure_cpu_microseconds(cluster: LocalCluster, bench_flags: list[str]) -> float:
    start_seconds = cluster.get_cpu_seconds()
    report = cluster.run_bench(*bench_flags)
    return float(1e6 * (cluster.get_cpu_seconds() - start_seconds) / report["completed_count"])


def print_table(rounds: list[list[float]]) -> None:
    print("| Configuration | CPU µs per query | Against the baseline, median (range) |")
    print("|---|---|---|")
    for index, name in enumerate(CONFIGURATIONS):
        cost = statistics.median(costs[index] for costs in rounds)
        changes = [costs[index] / costs[0] - 1 for costs in rounds]
        change = f"{statistics.median(changes):+.1%} ({min(changes):+.1%} to {max(changes):+.1%})"
        print(f"| {name} | {cost:.0f} | {change if index > 0 else ''} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--items", type=int, default=480_000)
    parser.add_argument("--qps", type=int, default=1000)
    parser.add_argument("--rounds", type=int, default=9)
    arguments = parser.parse_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        blocked_ids = build_catalog(directory, arguments.items)
        blocklists = {
            "1% blocked": blocked_ids[: arguments.items // 100],
            "1,000,000 blocked ids": blocked_ids,
        }
        load_flags = [f"--space={SPACE}", f"--queries={directory / 'queries.npy'}"]
        load_flags += [f"--qps={arguments.qps}", "--duration=5s"]
        clusters, bench_flags = [], []
        for name in CONFIGURATIONS:
            server_flags, client_flags = (
                create_credentials(directory) if "TLS" in name else ([], [])
            )
            cluster = stack.enter_context(
                start_cluster(directory / name, directory / "store", *UP_FLAGS, *server_flags)
            )
            version = "tagged" if name == "tags" else "plain"
            cluster.run_command("rollout", version, "--wait-for=complete", *client_flags)
            if name in blocklists:
                blocklist_file = directory / "blocklist.txt"
                blocklist_file.write_text("\n".join(map(str, blocklists[name])))
                cluster.run_command("blocklist", "add", "--file", blocklist_file)
            clusters.append(cluster)
            bench_flags.append(load_flags + client_flags)
        with ThreadPoolExecutor(len(clusters)) as executor:
            rounds = [
                list(executor.map(measure_cpu_microseconds, clusters, bench_flags))
                for _ in range(arguments.rounds + 1)
            ]
        # The first round warms the routers' estimates.
        print_table(rounds[1:])


if __name__ == "__main__":
    main()
