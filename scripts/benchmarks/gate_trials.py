#!/usr/bin/python3
"""Rolls out equal versions in turn under load, then a costlier one, and prints each outcome.

A peak comes first, and the nodes are then slowed until they could carry it with no version, so that
the cost ratio alone decides. The results are in journal/warm-gate.md.
"""

import argparse
import re
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from local_cluster import BINARY, LocalCluster, request_http, run_lockstep, start_cluster

SLOW_RECALL_FLAG = "--recall=0.995"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="keeps the built versions")
    parser.add_argument("--items", type=int, default=500_000)
    parser.add_argument("--distribution", default="two-tower")
    parser.add_argument("--servers", type=int, default=6)
    parser.add_argument("--replicas", type=int, default=6)
    parser.add_argument("--qps", type=float, default=500)
    parser.add_argument("--memory-factor", type=float, default=2.2, help="times steady memory")
    parser.add_argument("--slowdown", type=float, default=16, help="1 leaves room for any version")
    parser.add_argument("--trials", type=int, default=20)
    return parser.parse_args()


def build_versions(arguments: argparse.Namespace) -> Path:
    directory: Path = arguments.directory / f"{arguments.distribution}-{arguments.items}"
    for space_seed, name in enumerate(("a", "b", "slow"), 1):
        if (directory / "store/manifests" / f"{name}.json").exists():
            continue
        source = directory / name
        run_lockstep(
            *("generate", f"--output={source}", f"--items={arguments.items}"),
            *(f"--distribution={arguments.distribution}", f"--space-seed={space_seed}"),
        )
        run_lockstep(
            *("build", "--store", directory / "store", "--version", name, "--space", name),
            *("--vectors", source / "vectors.npy", "--vector-type=float16", "--index=ivf"),
            *("--queries", source / "calibration_queries.npy", "--require-index"),
            *([SLOW_RECALL_FLAG] if name == "slow" else []),
        )
        (source / "vectors.npy").unlink()
    return directory


def try_rollout(cluster: LocalCluster, version: str, phase: str = "complete") -> bool:
    """Prints the outcome with the ratios that the nodes logged meanwhile."""
    logs = [Path(node["log_path"]) for node in cluster.list_processes("node")]
    offsets = [log.stat().st_size for log in logs]
    start_time = time.monotonic()
    cluster.run_command("rollout", version, f"--wait-for={phase}", "--retain=0s", check=False)
    seconds = time.monotonic() - start_time
    text = "".join(
        log.read_bytes()[offset:].decode() for log, offset in zip(logs, offsets, strict=True)
    )
    ratios = [float(ratio) for ratio in re.findall(r"([\d.]+)x the active", text)] or [0]
    status = cluster.get_status()
    is_active = bool(status["active"]["version"] == version)
    outcome = "accepted" if is_active else status["rollout"]["reason"] or "refused up front"
    print(
        f"{version}: {outcome} in {seconds:.0f} s; ratios",
        f"{statistics.median(ratios):.2f} ({min(ratios):.2f} to {max(ratios):.2f});",
        f"{text.count('cannot load')} failed loads",
        flush=True,
    )
    return is_active


def main() -> None:
    arguments = parse_arguments()
    directory = build_versions(arguments)
    flags = [f"--servers={arguments.servers}", f"--replicas={arguments.replicas}"]
    flags += ["--server-flag=--threads=1", "--etcd-members=1", "--controllers=1"]
    flags += ["--controller-flag=--idle-period=1s", "--enable-fault-injection"]
    spaces = [
        f"--{key}"
        for name in "ab"
        for key in (f"space={name}", f"queries={directory / name}/queries.npy")
    ]
    with tempfile.TemporaryDirectory(dir=directory) as temporary:
        with start_cluster(Path(temporary, "plan"), directory / "store", *flags) as cluster:
            cluster.run_command("rollout", "a", "--wait-for=complete")
            steady_bytes = max(int(node["index_bytes"]) for node in cluster.get_status()["nodes"])
        flags.append(f"--index-memory-limit={int(arguments.memory_factor * steady_bytes)}")
        with start_cluster(Path(temporary, "trials"), directory / "store", *flags) as cluster:
            cluster.run_command("rollout", "a", "--wait-for=complete")
            cluster.run_bench(*spaces, f"--qps={6 * arguments.qps}", "--duration=6s")
            for node in cluster.list_processes("node"):
                request_http(node, "/v1/faults", {"slowdown": arguments.slowdown})
            command = [str(BINARY), "bench", f"--cluster={cluster.cluster_file}", *spaces]
            command += [f"--qps={arguments.qps}", "--duration=1h"]
            with subprocess.Popen(
                command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
            ) as bench:
                try:
                    accepted_count = 0
                    for _ in range(arguments.trials):
                        accepted_count += try_rollout(cluster, "ba"[accepted_count % 2])
                    print(f"accepted {accepted_count} of {arguments.trials} equal versions")
                    try_rollout(cluster, "slow", "active")
                finally:
                    bench.terminate()


if __name__ == "__main__":
    main()
