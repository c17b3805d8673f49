"""A client with TLS reconnects after all of its servers were down."""

import contextlib
import os
import subprocess
import sys

import pytest
from harness import make_catalog, wait_until

# Any other open call of a process would advance its connections, so the client has its own.
CLIENT_PROGRAM = """
import asyncio, inspect, sys
import lockstep

async def main(class_name, method_name, addresses, token, tls_ca):
    options = {"election_timeout_s": 1} if "Admin" in class_name else {}
    client = getattr(lockstep, class_name)(addresses, token=token, tls_ca=tls_ca, **options)
    while True:
        try:
            if inspect.isawaitable(result := getattr(client, method_name)()):
                await result
            print("answered", flush=True)
        except lockstep.LockstepError:
            print("failed", flush=True)
        await asyncio.sleep(0.05)

asyncio.run(main(*sys.argv[1:]))
"""
WATCH_PROGRAM = """
import sys
import lockstep

addresses, token, tls_ca = sys.argv[1:]
for info in lockstep.Client(addresses, token=token, tls_ca=tls_ca).watch_epoch():
    print(info.active.version, flush=True)
"""


@contextlib.contextmanager
def run_client(program, arguments, output_path):
    """Yields a function that waits until program prints a given text once more."""
    # Without gRPC's backup poller, which takes one step every 5 s, no deadline is needed.
    environment = os.environ | {
        "PYTHONPATH": os.pathsep.join(sys.path),
        "GRPC_CLIENT_CHANNEL_BACKUP_POLL_INTERVAL_MS": "0",
    }

    def wait_for_result(expected, offset=None):
        offset = len(output_path.read_text()) if offset is None else offset
        wait_until(lambda: expected in output_path.read_text()[offset:], f"the result {expected}")

    with output_path.open("w") as output:
        command = [sys.executable, "-c", program, *arguments]
        client = subprocess.Popen(command, stdout=output, env=environment)
    try:
        yield wait_for_result
    finally:
        client.kill()
        client.wait()


@pytest.mark.parametrize("class_name", ["Client", "AsyncClient", "AdminClient", "AsyncAdminClient"])
def test_client_reconnects(store, start_cluster, credentials, tmp_path, class_name):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(credentials=credentials)
    cluster.run_command("rollout", "v1")
    processes, method_name, token = (
        (cluster.controllers, "get_status", credentials.admin_token)
        if "Admin" in class_name
        else (cluster.routers, "get_epoch", credentials.search_token)
    )
    addresses = ",".join(process.grpc_address for process in processes)
    arguments = [class_name, method_name, addresses, token, credentials.authority]
    with run_client(CLIENT_PROGRAM, arguments, tmp_path / "results") as wait_for_result:
        wait_for_result("answered")
        for process in processes:
            process.kill()
        wait_for_result("failed")
        for process in processes:
            process.restart()
        wait_for_result("answered")


def test_blocking_watch_reconnects(store, start_cluster, credentials, tmp_path):
    for name in ("v1", "v2"):
        store.build_version(name, make_catalog())
    cluster = start_cluster(credentials=credentials)
    cluster.run_command("rollout", "v1")
    addresses = ",".join(router.grpc_address for router in cluster.routers)
    arguments = [addresses, credentials.search_token, credentials.authority]
    with run_client(WATCH_PROGRAM, arguments, tmp_path / "results") as wait_for_result:
        wait_for_result("v1", offset=0)
        for router in cluster.routers:
            router.kill()
        cluster.wait_for_status(lambda status: not status["routers"])
        for router in cluster.routers:
            router.restart()
        cluster.run_command("rollout", "v2")
        wait_for_result("v2", offset=0)
