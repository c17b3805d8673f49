#!/usr/bin/python3
"""Measures a stream of changes on 48 shards x 3 replicas, with MinIO behind a delaying proxy.

It reports the acknowledgement latency and the staleness of a steady stream and of a burst, the
recall among written items, the servers' CPU time, the pause in writes after the leader's death, and
the restart time of a server.
"""

import argparse
import asyncio
import contextlib
import json
import os
import random
import secrets
import signal
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import psutil
from local_cluster import (
    REPOSITORY,
    LocalCluster,
    get_cpu_seconds,
    request_http,
    run_lockstep,
    start_cluster,
)

PROXY_BUFFER_BYTES = 1 << 22


def wait_until_listening(port: int) -> None:
    while True:
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)):
            return
        time.sleep(0.1)


@contextlib.contextmanager
def start_store(directory: Path) -> Iterator[int]:
    """Yields the port of a MinIO server with the bucket `store`."""
    user, password = "lockstep", secrets.token_hex(16)
    os.environ.update(AWS_ACCESS_KEY_ID=user, AWS_SECRET_ACCESS_KEY=password)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    (directory / "store").mkdir(parents=True, exist_ok=True)
    command = [REPOSITORY / ".tools/bin/minio", "server", f"--address=127.0.0.1:{port}", directory]
    variables = {"MINIO_ROOT_USER": user, "MINIO_ROOT_PASSWORD": password}
    variables |= {"MINIO_BROWSER": "off", "MINIO_UPDATE": "off"}
    with subprocess.Popen(
        list(map(str, command)), env=os.environ | variables, stderr=subprocess.DEVNULL
    ) as server:
        try:
            wait_until_listening(port)
            yield port
        finally:
            server.kill()


def start_proxy(store_port: int, min_delay_ms: float, max_delay_ms: float) -> int:
    """Returns the port of a proxy that delays each request by a uniformly distributed time."""

    async def forward_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while chunk := await reader.read(PROXY_BUFFER_BYTES):
                if chunk.startswith((b"GET /", b"PUT /", b"POST /", b"DELETE /")):
                    await asyncio.sleep(random.uniform(min_delay_ms, max_delay_ms) / 1000)
                writer.write(chunk)
                await writer.drain()

    async def serve_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        store_reader, store_writer = await asyncio.open_connection(
            "127.0.0.1", store_port, limit=PROXY_BUFFER_BYTES
        )
        await asyncio.gather(
            forward_bytes(reader, store_writer), forward_bytes(store_reader, writer)
        )

    loop = asyncio.new_event_loop()
    server = loop.run_until_complete(asyncio.start_server(serve_client, "127.0.0.1", 0))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return int(server.sockets[0].getsockname()[1])


def build_version(directory: Path, item_count: int) -> None:
    """Publishes v1, and writes catalogs.json last."""
    run_lockstep(
        "generate", f"--output={directory}", f"--items={item_count}", "--distribution=trained"
    )
    prices = np.arange(item_count) * 7919 % 1000
    np.save(directory / "prices.npy", prices.astype(np.float32))
    run_lockstep(
        *("build", "--store=s3://store", "--version=v1", "--space=a", "--index=ivf"),
        *("--vector-type=float16", "--log-position=0", f"--vectors={directory}/vectors.npy"),
        f"--queries={directory}/calibration_queries.npy",
        f"--attribute=price={directory}/prices.npy",
    )
    (directory / "vectors.npy").unlink()
    version = {"version": "v1", "space": "a", "index": "ivf", "vector_type": "float16"}
    generator = {"distribution": "trained", "items": item_count}
    catalogs = {"versions": [version | {"generator": generator}]}
    (directory / "catalogs.json").write_text(json.dumps(catalogs))


def measure_query_microseconds(cluster: LocalCluster, flags: list[str]) -> float:
    start_seconds = cluster.get_cpu_seconds("server")
    report = cluster.run_bench(*flags, "--duration=10s")
    return float(
        1e6 * (cluster.get_cpu_seconds("server") - start_seconds) / report["completed_count"]
    )


def kill_process(process: dict[str, Any]) -> None:
    os.kill(process["pid"], signal.SIGKILL)
    with contextlib.suppress(psutil.NoSuchProcess):
        psutil.Process(process["pid"]).wait()


@contextlib.contextmanager
def restart_server(cluster: LocalCluster, figure_name: str) -> Iterator[None]:
    """Kills the first server, prints the time until it is ready again, and kills it on exit."""
    description = json.loads(cluster.cluster_file.read_text())
    server = next(entry for entry in description["processes"] if entry["role"] == "server")
    kill_process(server)
    start_time = time.monotonic()
    with subprocess.Popen(server["argv"], stderr=subprocess.DEVNULL) as process:
        try:
            server["pid"] = process.pid
            cluster.cluster_file.write_text(json.dumps(description))
            while True:
                with contextlib.suppress(OSError):
                    request_http(server, "/readyz")
                    break
                time.sleep(0.05)
            print_figure(f"{figure_name}, s", time.monotonic() - start_time)
            print_figure(f"{figure_name}, CPU s", get_cpu_seconds(process.pid))
            yield
        finally:
            process.kill()


def print_figure(name: str, value: float) -> None:
    print(f"{name}: {value:.4g}", flush=True)


def measure_stream(cluster: LocalCluster, flags: list[str], stream_flags: list[str]) -> None:
    report = cluster.run_bench(*flags, *stream_flags, "--window=10s")
    for name in (
        *("acknowledged_change_count", "failed_change_count", "acknowledgement_p99_ms"),
        *("worst_window_staleness_p99_ms", "worst_window_p99_ms", "error_count"),
        *("mixed_count", "incomplete_count", "wrong_count"),
    ):
        print_figure(name, report[name])
    for name in ("mean", "first_percentile", "written_items"):
        # The last is null if no true answer of the sample has a written item.
        if (recall := (report["recall"] or {}).get(name)) is not None:
            print_figure(f"recall {name}", recall)
    print_figure("us per query after", measure_query_microseconds(cluster, flags))


def measure_failover(cluster: LocalCluster, flags: list[str], stream_flags: list[str]) -> None:
    leader_name = cluster.get_status()["leader"]
    [leader] = [entry for entry in cluster.list_processes() if entry["name"] == leader_name]
    threading.Timer(3, kill_process, [leader]).start()
    report = cluster.run_bench(*flags, *stream_flags, "--duration=15s", "--samples=0", "--seed=2")
    print_figure("ms without writes after the leader's death", report["acknowledgement_max_ms"])
    print_figure("failed changes then", report["failed_change_count"])


def measure_writes(cluster: LocalCluster, directory: Path, arguments: argparse.Namespace) -> None:
    flags = ["--space=a", f"--queries={directory}/queries.npy", "--zipf-exponent=0"]
    flags += [f"--qps={arguments.qps}"]
    catalog_flag = f"--catalogs={directory}/catalogs.json"
    stream_flags = [catalog_flag, f"--changes-per-second={arguments.changes_per_second}"]
    duration_flag = f"--duration={arguments.seconds}s"
    # A load generator can recompute answers only if it has sent all changes itself.
    burst_flags = [catalog_flag, duration_flag, "--samples=0", "--seed=3"]
    burst_flags += [f"--changes-per-second={arguments.burst_changes_per_second}"]
    with restart_server(cluster, "restart before"):
        print_figure("us per query before", measure_query_microseconds(cluster, flags))
        print("# stream")
        measure_stream(cluster, flags, [*stream_flags, duration_flag])
        print("# burst")
        measure_stream(cluster, flags, burst_flags)
        print("# failures")
        measure_failover(cluster, flags, stream_flags)
        with restart_server(cluster, "restart after"):
            pass


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="keeps the built version")
    parser.add_argument("--items", type=int, default=1_500_000)
    parser.add_argument("--qps", type=int, default=2000)
    parser.add_argument("--changes-per-second", type=int, default=20_000)
    parser.add_argument("--burst-changes-per-second", type=int, default=100_000)
    parser.add_argument("--seconds", type=int, default=60, help="of the stream, and of the burst")
    parser.add_argument("--store-delay-ms", type=float, nargs=2, default=[100, 200])
    parser.add_argument("--build-only", action="store_true")
    arguments = parser.parse_args()
    directory = arguments.directory.resolve() / str(arguments.items)
    with tempfile.TemporaryDirectory() as name, start_store(directory / "minio") as store_port:
        os.environ["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{store_port}"
        if not (directory / "catalogs.json").exists():
            build_version(directory, arguments.items)
        if arguments.build_only:
            return
        proxy_port = start_proxy(store_port, *arguments.store_delay_ms)
        os.environ["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{proxy_port}"
        # A cluster with the name of an earlier one would resume its changes.
        up_flags = [
            "--servers=6",
            "--node-flag=--threads=4",
            f"--cluster-name={secrets.token_hex(4)}",
        ]
        with start_cluster(Path(name), "s3://store", *up_flags) as cluster:
            cluster.run_command("rollout", "v1", "--wait-for=complete")
            cluster.run_command("space", "create", "a", "--dimension=128", "--unverified")
            measure_writes(cluster, directory, arguments)


if __name__ == "__main__":
    main()
