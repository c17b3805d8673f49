"""Runs build/release/lockstep, and clusters under `lockstep up`, for the benchmark scripts."""

import json
import os
import shutil
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psutil

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("LOCKSTEP_BINARY", REPOSITORY / "build/release/lockstep"))
# The second is that of release 0.3.0.
CLUSTER_STATE_DIRECTORIES = ("clusters", "control")
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def run_lockstep(*arguments: object, check: bool = True, binary: Path = BINARY) -> str:
    """Returns the command's standard output."""
    command = [str(binary), *map(str, arguments)]
    return subprocess.run(command, check=check, stdout=subprocess.PIPE, text=True).stdout


def get_cpu_seconds(pid: int) -> float:
    times = psutil.Process(pid).cpu_times()
    return float(times.user + times.system)


@dataclass
class LocalCluster:
    cluster_file: Path
    binary: Path = BINARY

    def list_processes(self, role: str | None = None) -> list[dict[str, Any]]:
        """Returns entries of cluster.json. A server is also a node and a router."""
        processes = json.loads(self.cluster_file.read_text())["processes"]
        roles = (role, "server") if role in ("node", "router") else (role,)
        return [process for process in processes if role is None or process["role"] in roles]

    def run_command(self, *arguments: object, check: bool = True) -> str:
        return run_lockstep(
            *arguments, "--cluster", self.cluster_file, check=check, binary=self.binary
        )

    def run_bench(self, *arguments: object) -> dict[str, Any]:
        """Returns the report of `lockstep bench`, also if queries failed.

        Every release is measured with the load generator of BINARY.
        """
        flags = ("--json", "--cluster", self.cluster_file)
        return dict(json.loads(run_lockstep("bench", *flags, *arguments, check=False)))

    def get_status(self) -> dict[str, Any]:
        return dict(json.loads(self.run_command("status", "--json")))

    def get_cpu_seconds(self, role: str | None = None) -> float:
        return sum(get_cpu_seconds(process["pid"]) for process in self.list_processes(role))

    def sum_metric(self, role: str, prefix: str) -> float:
        return sum(read_metric(process, prefix) for process in self.list_processes(role))


def read_metric(process: dict[str, Any], prefix: str) -> float:
    """Sums the samples whose name and labels start with prefix."""
    lines = request_http(process, "/metrics").splitlines()
    return sum(float(line.rsplit(" ", 1)[1]) for line in lines if line.startswith(prefix))


def request_http(process: dict[str, Any], path: str, body: object = None) -> str:
    """Sends GET, or POST with body as JSON."""
    data = None if body is None else json.dumps(body).encode()
    with HTTP_OPENER.open(f"http://{process['http_address']}{path}", data, timeout=30) as response:
        return str(response.read().decode())


@contextmanager
def start_cluster(
    directory: Path, store: Path | str, *up_flags: object, binary: Path = BINARY
) -> Iterator[LocalCluster]:
    """Deletes the state of earlier clusters from a directory store, so that none is resumed."""
    for name in CLUSTER_STATE_DIRECTORIES:
        shutil.rmtree(Path(store, name), ignore_errors=True)
    cluster = LocalCluster(directory / "cluster.json", binary)
    command = [binary, "up", "--directory", directory, "--store", store, *up_flags]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL) as launcher:
        try:
            while not cluster.cluster_file.exists():
                if launcher.poll() is not None:
                    raise RuntimeError(f"lockstep up exited with status {launcher.returncode}")
                time.sleep(0.1)
            yield cluster
        finally:
            launcher.terminate()
