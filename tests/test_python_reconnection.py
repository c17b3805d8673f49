"""A client with TLS reconnects after all of its servers were down."""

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
    # Without gRPC's backup poller, which takes one step every 5 s, no deadline is needed.
    environment = os.environ | {
        "PYTHONPATH": os.pathsep.join(sys.path),
        "GRPC_CLIENT_CHANNEL_BACKUP_POLL_INTERVAL_MS": "0",
    }
    output_path = tmp_path / "results"

    def wait_for_result(expected):
        offset = len(output_path.read_text())
        wait_until(lambda: expected in output_path.read_text()[offset:], f"the result {expected}")

    with output_path.open("w") as output:
        command = [sys.executable, "-c", CLIENT_PROGRAM, *arguments]
        client = subprocess.Popen(command, stdout=output, env=environment)
    try:
        wait_for_result("answered")
        for process in processes:
            process.kill()
        wait_for_result("failed")
        for process in processes:
            process.restart()
        wait_for_result("answered")
    finally:
        client.kill()
        client.wait()
