"""Starts and stops this host's servers. They outlive the command that starts them."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import urllib.request
from pathlib import Path

from scenario.config import (
    DIMENSION,
    HTTP_PORT,
    INITIAL,
    INTERNAL_PORT,
    MAIN_PORT,
    NEW_SPACE,
    NODE_ROLES,
    PROVISIONED_ROLES,
    ROUTER_ROLES,
)
from scenario.context import Context, wait_until

HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def request_http(context: Context, role: str, path: str, body: object = None) -> str | None:
    """Sends GET, or POST with body as JSON, to this host's server. Returns None on failure."""
    url = f"http://{context.host.get_address(role, HTTP_PORT)}{path}"
    try:
        with HTTP_OPENER.open(url, None if body is None else json.dumps(body).encode(), 5) as reply:
            return str(reply.read().decode())
    except OSError:
        return None


def find_pid(context: Context, role: str) -> int | None:
    """Returns the pid of the running server that start_process started for role."""
    with contextlib.suppress(OSError):
        pid = int((context.data_directory / f"{role}.pid").read_text())
        # The pid may have been reused, or belong to a process that has exited.
        if str(context.data_directory / role) in Path(f"/proc/{pid}/cmdline").read_text():
            return pid
    return None


def start_process(context: Context, role: str, command: list[str], **variables: str) -> None:
    with context.get_output_path(f"{role}.log").open("a") as log:
        process = subprocess.Popen(
            command,
            env={**context.get_environment(), **variables},
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
        )
    # find_pid may read the file meanwhile.
    temporary_path = context.data_directory / f"{role}.pid.new"
    temporary_path.write_text(str(process.pid))
    temporary_path.replace(context.data_directory / f"{role}.pid")


def kill_server(context: Context, role: str) -> None:
    """Sends SIGKILL and deletes the server's data."""
    if pid := find_pid(context, role):
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: find_pid(context, role) is None, f"the {role} to exit", 60)
    shutil.rmtree(context.data_directory / role, ignore_errors=True)


def start_store(context: Context) -> None:
    if "store" not in context.host.roles:
        return
    servers = context.list_hosts("store")
    directory = context.data_directory / "store"
    drives = [f"http://{server.get_address('store')}{directory}" for server in servers]
    command = [str(context.minio_binary), "server", f"--certs-dir={directory}-certificates"]
    command += [f"--address={context.host.get_address('store')}"]
    start_process(
        context,
        "store",
        command + (drives if len(servers) > 1 else [str(directory)]),
        MINIO_ROOT_USER=os.environ["AWS_ACCESS_KEY_ID"],
        MINIO_ROOT_PASSWORD=os.environ["AWS_SECRET_ACCESS_KEY"],
        MINIO_BROWSER="off",
        MINIO_UPDATE="off",
        # The data is generated, so it needs no parity and may be on the root file system.
        MINIO_STORAGE_CLASS_STANDARD="EC:0",
        MINIO_CI_CD="on",
    )
    if context.get_rank("store") == 0:
        wait_until(
            lambda: any(
                context.request_store(method, "").returncode == 0 for method in ("PUT", "GET")
            ),
            "the bucket",
            120,
        )


def make_etcd_command(context: Context) -> list[str]:
    host = context.host
    listen_url = f"http://{socket.gethostbyname(host.name)}"
    members = ",".join(
        f"etcd-{member.index}=http://{member.get_address('etcd', INTERNAL_PORT)}"
        for member in context.list_hosts("etcd")
    )
    return [
        str(context.lockstep_binary),
        "etcd",
        "--",
        f"--name=etcd-{host.index}",
        f"--data-dir={context.data_directory / 'etcd'}",
        f"--listen-client-urls={listen_url}:{host.get_port('etcd')}",
        f"--advertise-client-urls=http://{host.get_address('etcd')}",
        f"--listen-peer-urls={listen_url}:{host.get_port('etcd', INTERNAL_PORT)}",
        f"--initial-advertise-peer-urls=http://{host.get_address('etcd', INTERNAL_PORT)}",
        f"--initial-cluster={members}",
        "--auto-compaction-mode=periodic",
        "--auto-compaction-retention=1m",
        "--pre-vote",
        "--logger=zap",
    ]


def get_memory_limit_bytes(context: Context) -> int:
    """Scales the mean bytes per node, which is at most the fullest node's."""
    segments = context.read_manifest(INITIAL.name)["segments"]
    version_bytes = sum(
        int(segment["blob"]["size_bytes"]) + int(segment.get("merged_size_bytes", 0))
        for segment in segments
    )
    cluster = context.settings["cluster"]
    steady_bytes = version_bytes * cluster["replicas"] / len(context.list_hosts(*NODE_ROLES))
    return int(steady_bytes * cluster["memory_limit_ratio"])


def make_lockstep_command(context: Context, role: str) -> list[str]:
    host, cluster, rank = context.host, context.settings["cluster"], context.get_rank(role) or 0
    command = [
        str(context.lockstep_binary),
        role,
        f"--name={role}-{rank}",
        f"--data-directory={context.data_directory / role}",
        f"--store={context.get_store_uri()}",
        f"--cluster-name={cluster['name']}",
        f"--etcd-endpoints={context.join_addresses('etcd')}",
        f"--listen-host={socket.gethostbyname(host.name)}",
        f"--advertise-host={socket.gethostbyname(host.name)}",
        f"--grpc-port={host.get_port(role, MAIN_PORT)}",
        f"--http-port={host.get_port(role, HTTP_PORT)}",
        "--insecure",
        *cluster[f"{role}_flags"],
    ]
    if role == "controller":
        return [*command, f"--replicas={cluster['replicas']}"]
    if role in host.thread_counts:
        command.append(f"--threads={host.thread_counts[role]}")
    if role == "router":
        return [*command, f"--peer-port={host.get_port(role, INTERNAL_PORT)}"]
    return [
        *command,
        f"--query-port={host.get_port(role, INTERNAL_PORT)}",
        f"--zone=zone-{rank % cluster['replicas']}",
        f"--index-memory-limit={get_memory_limit_bytes(context)}",
        "--enable-fault-injection",
    ]


def inject_faults(context: Context, role: str) -> None:
    faults = context.settings["faults"]
    wait_until(lambda: request_http(context, role, "/v1/faults", faults) is not None, role, 60)


def start_server(context: Context, role: str) -> None:
    command = make_etcd_command(context) if role == "etcd" else make_lockstep_command(context, role)
    if role == "router" and "load" in context.host.roles:
        # Only these cores count as provisioned.
        command = ["taskset", "--cpu-list", f"0-{context.host.thread_counts[role] - 1}", *command]
    start_process(context, role, command)


def start_cluster(context: Context) -> None:
    for role in PROVISIONED_ROLES:
        if role in context.host.roles and find_pid(context, role) is None:
            start_server(context, role)


def activate_initial_version(context: Context) -> None:
    if context.get_rank("operator") != 0:
        return

    def is_cluster_complete() -> bool:
        status = context.get_status()
        return all(
            len(status[name]) == len(context.list_addresses(*roles))
            for name, roles in (("nodes", NODE_ROLES), ("routers", ROUTER_ROLES))
        )

    wait_until(is_cluster_complete, "all nodes and routers", 120)
    context.run_admin_command("rollout", INITIAL.name, "--wait-for=complete")
    for version in (INITIAL, NEW_SPACE):
        context.run_admin_command(
            "space", "create", version.space, f"--dimension={DIMENSION}", "--unverified"
        )


def stop_cluster(context: Context) -> None:
    for role in reversed(PROVISIONED_ROLES):
        kill_server(context, role)


def stop_store(context: Context) -> None:
    kill_server(context, "store")
