#!/usr/bin/python3
"""Measures a restart and the leader's death on a log with millions of entries and changed items.

It needs `cmake --build build/release --target long_log_benchmark`, which writes the log.
"""

import argparse
import contextlib
import json
import re
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from local_cluster import BINARY, REPOSITORY, LocalCluster, request_http, run_lockstep
from time_writes import kill_process, print_figure

LOG_GENERATOR = REPOSITORY / "build/release/long_log_benchmark"
CONTROLLER_COUNT = 3


@contextlib.contextmanager
def resume_cluster(directory: Path) -> Iterator[LocalCluster]:
    cluster = LocalCluster(directory / "cluster/cluster.json")
    cluster.cluster_file.unlink(missing_ok=True)
    flags = [f"--directory={directory}/cluster", f"--store={directory}/store", "--servers=3"]
    flags += [f"--controllers={CONTROLLER_COUNT}", "--node-flag=--threads=2"]
    with subprocess.Popen([str(BINARY), "up", *flags], stdout=subprocess.DEVNULL) as launcher:
        try:
            while not cluster.cluster_file.exists():
                if launcher.poll() is not None:
                    raise RuntimeError(f"lockstep up exited with status {launcher.returncode}")
                time.sleep(0.1)
            yield cluster
        finally:
            launcher.terminate()


def wait_for_request(cluster: LocalCluster, path: str, body: object = None) -> None:
    for server in cluster.list_processes("server"):
        while True:
            with contextlib.suppress(OSError):
                request_http(server, path, body)
                break
            time.sleep(0.05)


def create_log(directory: Path, entry_count: int, item_count: int) -> None:
    vectors = np.random.default_rng(0).standard_normal((item_count, 8), np.float32)
    np.save(directory / "vectors.npy", vectors)
    np.save(directory / "prices.npy", np.zeros(item_count, np.int64))
    run_lockstep(
        *("build", f"--store={directory}/store", "--version=v1", "--space=a", "--index=exact"),
        *("--log-position=0", f"--vectors={directory}/vectors.npy", "--shards=12"),
        f"--attribute=price={directory}/prices.npy",
    )
    with resume_cluster(directory) as cluster:
        cluster.run_command("rollout", "v1", "--wait-for=complete")
    [log_directory] = directory.glob("store/clusters/*")
    flags = [f"--store={directory}/store", f"--cluster-name={log_directory.name}"]
    flags += [f"--entries={entry_count}", f"--items={item_count}"]
    subprocess.run([LOG_GENERATOR, *flags], check=True)


def print_peak_memory(cluster: LocalCluster, role: str) -> None:
    peaks_mib = []
    for process in cluster.list_processes(role):
        with contextlib.suppress(FileNotFoundError):
            status = Path(f"/proc/{process['pid']}/status").read_text()
            peaks_mib += [int(size) / 1024 for size in re.findall(r"VmHWM:\s*(\d+)", status)]
    print_figure(f"peak MiB of a {role}", max(peaks_mib))


def measure_cluster(directory: Path, item_count: int) -> None:
    write = {"changes": [{"delete": {"id": str(item_count)}}], "wait_until_visible": True}
    start_time = time.monotonic()
    with resume_cluster(directory) as cluster:
        wait_for_request(cluster, "/readyz")
        print_figure("s until all servers are ready", time.monotonic() - start_time)
        body = {"ids": [str(item_count - 1)], "omit_vectors": True}
        reply = json.loads(request_http(cluster.list_processes("server")[0], "/v1/get_items", body))
        if int(reply["items"][0]["attributes"]["price"]) != (item_count - 1) % 1000:
            raise RuntimeError(f"the last change is missing: {reply}")
        for _ in range(CONTROLLER_COUNT - 1):
            wait_for_request(cluster, "/v1/write", write)
            leader_name = cluster.get_status()["leader"]
            [leader] = [entry for entry in cluster.list_processes() if entry["name"] == leader_name]
            print_peak_memory(cluster, "controller")
            start_time = time.monotonic()
            kill_process(leader)
            wait_for_request(cluster, "/v1/write", write)
            print_figure("s without writes after the leader's death", time.monotonic() - start_time)
        print_peak_memory(cluster, "controller")
        print_peak_memory(cluster, "server")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--entries", type=int, default=1_000_000)
    parser.add_argument("--items", type=int, default=5_000_000, help="each is changed once")
    parser.add_argument("--directory", type=Path, help="keeps the log for further runs")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = (arguments.directory or Path(name)).resolve()
        directory.mkdir(parents=True, exist_ok=True)
        if not (directory / "store").exists():
            create_log(directory, arguments.entries, arguments.items)
        measure_cluster(directory, arguments.items)


if __name__ == "__main__":
    main()
