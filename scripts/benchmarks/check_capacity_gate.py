#!/usr/bin/python3
"""Compares the capacity gate's predictions with the saturation of real servers, on a few cores.

Each server has a CPU quota. It reads the quota from a mock cgroup file in a private mount
namespace, which needs root, and this script enforces it with SIGSTOP and SIGCONT. The results are
in journal/capacity-gate.md.
"""

import argparse
import contextlib
import json
import math
import re
import shlex
import signal
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psutil
from local_cluster import (
    BINARY,
    LocalCluster,
    read_metric,
    request_http,
    run_lockstep,
    start_cluster,
)

QUOTA_PERIOD_SECONDS = 0.05
SHARDS_PER_SERVER = 6


class LimitedServer:
    """Replaces a server of `lockstep up` by one with a quota of core_count."""

    def __init__(self, entry: dict[str, Any], core_count: float, *flags: str) -> None:
        self.entry = entry
        self.core_count = core_count
        commands = [
            "mount -t tmpfs mock /sys/fs/cgroup",
            f"echo {round(core_count * 100_000)} 100000 >/sys/fs/cgroup/cpu.max",
            "exec " + shlex.join([*entry["argv"], *flags]),
        ]
        self.process = subprocess.Popen(
            ["unshare", "--mount", "--propagation=private", "sh", "-ec", "\n".join(commands)],
            stderr=subprocess.DEVNULL,
        )
        self.credit_seconds = 0.0
        self.cpu_seconds = 0.0
        self.is_paused = False

    def enforce_quota(self, elapsed_seconds: float) -> None:
        if self.process.poll() is not None:
            return
        # The id of another process's CPU clock, as clock_getcpuclockid(3) makes it on Linux.
        cpu_seconds = time.clock_gettime((~self.process.pid << 3) | 2)
        self.credit_seconds = min(
            self.credit_seconds + self.core_count * elapsed_seconds,
            self.core_count * QUOTA_PERIOD_SECONDS,
        ) - (cpu_seconds - self.cpu_seconds)
        self.cpu_seconds = cpu_seconds
        if self.is_paused != (self.credit_seconds < 0):
            self.is_paused = not self.is_paused
            self.process.send_signal(signal.SIGSTOP if self.is_paused else signal.SIGCONT)

    def stop_process(self) -> None:
        self.process.kill()
        self.process.wait()


class Experiment:
    def __init__(self, cluster: LocalCluster, arguments: argparse.Namespace) -> None:
        self.cluster = cluster
        self.arguments = arguments
        self.servers: dict[str, LimitedServer] = {}
        self.is_finished = threading.Event()

    def enforce_quotas(self) -> None:
        last_time = time.monotonic()
        while not self.is_finished.wait(0.004):
            now = time.monotonic()
            for server in list(self.servers.values()):
                with contextlib.suppress(OSError):
                    server.enforce_quota(now - last_time)
            last_time = now

    def restart_server(self, entry: dict[str, Any], core_count: float, limit_bytes: int) -> None:
        if entry["name"] in self.servers:
            self.servers[entry["name"]].stop_process()
        else:
            process = psutil.Process(entry["pid"])
            process.kill()
            process.wait()
        argv = [flag for flag in entry["argv"] if not flag.startswith("--index-memory-limit")]
        self.servers[entry["name"]] = LimitedServer(
            entry | {"argv": argv}, core_count, f"--index-memory-limit={limit_bytes}"
        )

    def restart_servers(self, quota_factor: float, limit_bytes: int) -> None:
        for index, entry in enumerate(self.cluster.list_processes("server")):
            slow_factor = self.arguments.slow_factor if index < self.arguments.slow_servers else 1
            core_count = self.arguments.quota * slow_factor * quota_factor
            self.restart_server(entry, core_count, limit_bytes)
        self.wait_until_serving()

    def wait_until_serving(self) -> None:
        # The reports of the ended processes outlast them by a lease.
        time.sleep(8)
        while any(
            replica["state"] != "serving" or not node["live"]
            for node in self.cluster.get_status()["nodes"]
            for replica in node["replicas"]
        ):
            time.sleep(1)
        time.sleep(self.arguments.settle_seconds)
        for server in self.servers.values():
            request_http(server.entry, "/v1/faults", {"slowdown": self.arguments.slowdown})

    def run_bench(self, qps: float, seconds: float) -> dict[str, Any]:
        return self.cluster.run_bench(
            *("--space=a", "--queries", self.arguments.directory / "data/queries.npy"),
            *(f"--qps={qps}", f"--duration={seconds}s", "--clients=1", "--burst-factor=1"),
            *("--window=1s", "--disable-hedging"),
        )

    def print_saturation(self, state: str, predicted_qps: float) -> None:
        """Prints the answered rate at three offered rates. The highest is the saturation."""
        rates = []
        for factor in (1.0, 1.3, 1.7):
            # The first two windows fill the queues.
            windows = self.run_bench(factor * predicted_qps, 7)["windows"][2:6]
            rates.append(sum(window["completed_count"] for window in windows) / len(windows))
        answered_text = ", ".join(f"{rate:.0f}" for rate in rates)
        print(
            f"{state}: predicted {predicted_qps:.0f}, answered {answered_text} QPS,",
            f"ratio {predicted_qps / max(rates):.2f}",
            flush=True,
        )

    @contextlib.contextmanager
    def remove_server(self, name: str, limit_bytes: int) -> Iterator[None]:
        server = self.servers[name]
        server.stop_process()
        time.sleep(1)
        yield
        self.restart_server(server.entry, server.core_count, limit_bytes)
        self.wait_until_serving()

    def find_critical_server(self) -> str:
        """Returns a server whose failure leaves one of its shards the least CPU time."""
        nodes = self.cluster.get_status()["nodes"]
        shards: dict[str, list[int]] = {
            node["name"]: [entry["shard"] for entry in node["replicas"] if entry["version"] == "v1"]
            for node in nodes
        }
        rates = {name: self.servers[name].core_count / len(shards[name]) for name in shards}
        totals: dict[int, float] = defaultdict(float)
        for name in shards:
            for shard in shards[name]:
                totals[shard] += rates[name]
        return min(shards, key=lambda name: min(totals[s] for s in shards[name]) - rates[name])

    def record_peak(self) -> None:
        self.run_bench(self.arguments.qps, 25)
        for name, server in self.servers.items():
            thread_count = read_metric(server.entry, "lockstep_node_available_threads")
            print(f"{name}: {thread_count:.3f} available threads of {server.core_count:.3f} cores")

    def sweep_rates(self) -> None:
        """Prints the cost of a query, and the prediction, for peaks that rise to the saturation."""
        for factor in (0.5, 1.0, 2.0, 3.0, 4.0):
            self.run_bench(factor * self.arguments.qps, 8)
            before = self.read_cpu_seconds()
            report = self.run_bench(factor * self.arguments.qps, 8)
            costs = {
                name: round(1e6 * (seconds - before[name]) / report["completed_count"])
                for name, seconds in self.read_cpu_seconds().items()
            }
            predicted_qps = self.cluster.get_status()["full_capacity_qps"]
            answered_qps = report["completed_count"] / 8
            print(f"{answered_qps:.0f} QPS predict {predicted_qps:.0f}; us: {costs}", flush=True)

    def read_cpu_seconds(self) -> dict[str, float]:
        seconds: dict[str, float] = defaultdict(float)
        for server in self.servers.values():
            for task in Path(f"/proc/{server.process.pid}/task").iterdir():
                with contextlib.suppress(OSError):
                    name = (task / "comm").read_text().strip()
                    name = name if name in ("search", "router") else "other"
                    seconds[name] += int((task / "schedstat").read_text().split()[0]) / 1e9
        return seconds

    def compare_predictions(self, limit_bytes: int) -> None:
        plan = json.loads(self.cluster.run_command(*ROLLOUT, "--dry-run", "--force", "--json"))
        wave = min(plan["waves"], key=lambda wave: wave["capacity_qps"])
        self.print_saturation("three replicas", plan["full_capacity_qps"])
        with self.remove_server(self.find_critical_server(), limit_bytes):
            self.print_saturation("three replicas, one down", plan["capacity_qps"])
        self.cluster.run_command(*ROLLOUT, "--force", "--hold", "--wait-for=staged")
        self.wait_until_serving()
        self.print_saturation("two replicas", wave["full_capacity_qps"])
        self.servers[self.find_critical_server()].stop_process()
        time.sleep(1)
        self.print_saturation("two replicas, one down", wave["capacity_qps"])

    def follow_remedy(self, limit_bytes: int) -> None:
        command = [str(BINARY), *ROLLOUT, "--dry-run", f"--cluster={self.cluster.cluster_file}"]
        refusal = subprocess.run(command, stderr=subprocess.PIPE, text=True, check=False).stderr
        print(refusal, flush=True)
        match = re.search(r"peak of (\d+).*carries (\d+).*limit by (\S+) MiB", refusal)
        assert match is not None, "raise --qps until the rollout is refused"
        if self.arguments.mode == "cores":
            # The remedy before it is rounded up to a whole core.
            self.restart_servers(1.05 * float(match[1]) / float(match[2]), limit_bytes)
        else:
            self.restart_servers(1, limit_bytes + math.ceil(float(match[3]) * 2**20))
        self.record_peak()
        self.cluster.run_command(*ROLLOUT, "--hold", "--wait-for=staged")
        self.wait_until_serving()
        self.servers[self.find_critical_server()].stop_process()
        time.sleep(1)
        report = self.run_bench(self.arguments.qps, 15)
        print("one down:", {name: report[name] for name in ("completed_count", "error_count")})


ROLLOUT = ("rollout", "v2", "--accept-content-change")


def build_versions(arguments: argparse.Namespace) -> None:
    data = arguments.directory / "data"
    for seed, (version, space) in enumerate([("v2", "b"), ("v1", "a")]):
        if any(arguments.directory.glob(f"store/*/{version}.json")):
            continue
        run_lockstep(
            *("generate", "--output", data, "--items", arguments.items),
            *("--distribution=trained", f"--seed={seed}"),
        )
        run_lockstep(
            *("build", "--store", arguments.directory / "store", "--index=ivf"),
            *(f"--version={version}", f"--space={space}", "--vectors", data / "vectors.npy"),
            *("--queries", data / "calibration_queries.npy"),
            f"--shards={arguments.servers // 3 * SHARDS_PER_SERVER}",
        )
        (data / "vectors.npy").unlink()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["predictions", "sweep", "cores", "memory"])
    parser.add_argument("--directory", type=Path, required=True, help="keeps the built versions")
    parser.add_argument("--items", type=int, default=1_000_000)
    parser.add_argument("--servers", type=int, default=6)
    parser.add_argument("--quota", type=float, default=0.2, help="the cores of each server")
    parser.add_argument("--slow-servers", type=int, default=0)
    parser.add_argument("--slow-factor", type=float, default=0.5, help="of their quota")
    parser.add_argument("--qps", type=float, default=500, help="the peak that the gate sees")
    parser.add_argument("--settle-seconds", type=float, default=20, help="for merges")
    parser.add_argument(
        "--slowdown",
        type=float,
        default=5,
        help="multiplies the cost of a search, which then has the share that it has on real hosts",
    )
    arguments = parser.parse_args()
    build_versions(arguments)
    flags = [f"--servers={arguments.servers}", "--server-flag=--threads=1"]
    flags += ["--controllers=1", "--etcd-members=1", "--enable-fault-injection"]
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
        start_cluster(Path(directory), arguments.directory / "store", *flags) as cluster,
    ):
        cluster.run_command("rollout", "v1", "--wait-for=complete")
        experiment = Experiment(cluster, arguments)
        experiment.wait_until_serving()
        limit_bytes = int(1.4 * max(int(n["index_bytes"]) for n in cluster.get_status()["nodes"]))
        threading.Thread(target=experiment.enforce_quotas, daemon=True).start()
        try:
            experiment.restart_servers(1, limit_bytes)
            if arguments.mode == "sweep":
                experiment.sweep_rates()
                return
            experiment.record_peak()
            if arguments.mode == "predictions":
                experiment.compare_predictions(limit_bytes)
            else:
                experiment.follow_remedy(limit_bytes)
        finally:
            experiment.is_finished.set()
            for server in experiment.servers.values():
                server.stop_process()


if __name__ == "__main__":
    main()
