#!/usr/bin/python3
"""Times activations and rollbacks on a local cluster of 12 nodes and 4 routers under load.

Each time starts when the client sends the command. Run it with PYTHONPATH=python.
"""

import argparse
import signal
import statistics
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

import lockstep
from local_cluster import BINARY, LocalCluster, run_lockstep, start_cluster

VERSIONS = ["v0", "v1"]


def record_epochs(address: str, arrival_times: dict[int, float]) -> None:
    for info in lockstep.Client(address).watch_epoch():
        arrival_times.setdefault(info.epoch, time.monotonic())


def time_commands(cluster: LocalCluster, round_count: int) -> dict[str, list[float]]:
    """Returns the seconds of each round by label."""
    admin = lockstep.AdminClient([p["grpc_address"] for p in cluster.list_processes("controller")])
    arrivals: dict[str, dict[int, float]] = {
        router["grpc_address"]: {} for router in cluster.list_processes("router")
    }
    for entry in arrivals.items():
        threading.Thread(target=record_epochs, args=entry, daemon=True).start()
    seconds = defaultdict(list)

    def time_command(label: str, run_command: Callable[[], object]) -> None:
        time.sleep(0.3)
        start_time = time.monotonic()
        run_command()
        seconds[f"{label}, reported active"].append(time.monotonic() - start_time)
        time.sleep(0.3)
        last_time = max(times[max(times)] for times in arrivals.values())
        seconds[f"{label}, last router"].append(last_time - start_time)

    for _ in range(round_count):
        cluster.run_command("rollout", VERSIONS[1], "--hold")
        time_command("activate", lambda: admin.activate_rollout(VERSIONS[1]))
        time_command("rollback", lambda: admin.roll_back(from_version=VERSIONS[1]))
        cluster.run_command("retire")
        time_command("whole rollout", lambda: admin.roll_out(VERSIONS[1]))
        cluster.run_command("rollback", f"--from={VERSIONS[1]}")
        cluster.run_command("retire")
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--items", type=int, default=100_000)
    parser.add_argument("--qps", type=int, default=2000)
    parser.add_argument("--rounds", type=int, default=10)
    flags = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        store = directory / "store"
        load_flags = [f"--qps={flags.qps}", "--duration=1h"]
        for seed, version in enumerate(VERSIONS):
            data = directory / version
            run_lockstep("generate", "--output", data, "--items", flags.items, "--space-seed", seed)
            names = [f"--version={version}", f"--space={version}"]
            run_lockstep("build", "--store", store, *names, "--vectors", data / "vectors.npy")
            load_flags += [f"--space={version}", f"--queries={data / 'queries.npy'}"]
        with start_cluster(directory / "cluster", store, "--nodes=12", "--routers=4") as cluster:
            cluster.run_command("rollout", VERSIONS[0])
            bench = [str(BINARY), "bench", f"--cluster={cluster.cluster_file}", *load_flags]
            with subprocess.Popen(bench, stderr=subprocess.DEVNULL) as load:
                try:
                    seconds = time_commands(cluster, flags.rounds)
                finally:
                    load.send_signal(signal.SIGINT)
    for label, times in seconds.items():
        median_ms, worst_ms = statistics.median(times) * 1e3, max(times) * 1e3
        print(f"{label}: median {median_ms:.1f} ms, worst {worst_ms:.1f} ms")


if __name__ == "__main__":
    main()
