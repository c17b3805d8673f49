"""A stock Go client, with the published service config and a router beside the caller."""

import os
import subprocess

import pytest
from harness import REPOSITORY, Process, find_tool, make_catalog
from harness.servers import reserve_address

ITEM_ID = 7
CALL_COUNT = 500
DEBIAN_GO_PATH = "/usr/share/gocode"


@pytest.fixture
def go_client(tmp_path):
    """Generates the stubs as docs/clients.md says, and returns the path of the executable."""
    (source_directory := tmp_path / "go/src").mkdir(parents=True)
    protos = sorted((REPOSITORY / "proto/lockstep/v1").glob("*.proto"))
    outputs = [f"--go_out={source_directory}", f"--go-grpc_out={source_directory}"]
    subprocess.run(["protoc", f"-I{REPOSITORY / 'proto'}", *outputs, *protos], check=True)
    path = tmp_path / "go_client"
    subprocess.run(
        [find_tool("go"), "build", "-o", path, REPOSITORY / "tests/go_client/main.go"],
        env=os.environ | {"GO111MODULE": "off", "GOPATH": f"{tmp_path / 'go'}:{DEBIAN_GO_PATH}"},
        check=True,
    )
    return path


def start_router(cluster, directory):
    """Adds a router to a cluster of servers, which stops it with the others."""
    server_argv = cluster.servers[0].argv
    shared_flags = [
        flag for flag in server_argv if flag.startswith(("--store=", "--etcd-endpoints="))
    ]
    with reserve_address() as grpc_address, reserve_address() as http_address:
        argv = [server_argv[0], "router", "--name=local", f"--data-directory={directory}/local"]
        argv += [f"--grpc-port={grpc_address.split(':')[1]}", "--threads=1"]
        argv += [f"--http-port={http_address.split(':')[1]}", *shared_flags]
        entry = {"name": "local", "role": "router", "zone": None, "pid": None, "argv": argv}
        entry |= {"data_directory": directory / "local", "log_path": directory / "local.log"}
        entry |= {"grpc_address": grpc_address, "http_address": http_address}
        router = cluster.processes["local"] = Process(entry)
        router.restart()
    return router


def test_no_call_fails_when_a_router_hangs_or_the_local_one_dies(
    go_client, store, start_cluster, tmp_path
):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(servers=3)
    cluster.run_command("rollout", "v1")
    local_router = start_router(cluster, tmp_path)
    addresses = [process.grpc_address for process in [local_router, *cluster.servers]]
    with subprocess.Popen(
        [go_client, REPOSITORY / "deploy/grpc_service_config.json", str(ITEM_ID), *addresses],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        # Retries are the default from grpc-go 1.42.
        env={"GRPC_GO_RETRY": "on"},
    ) as client:

        def read_results():
            return {client.stdout.readline() for _ in range(CALL_COUNT)}

        (expected_result,) = read_results()
        assert expected_result.startswith("OK [") and len(expected_result.split()) == 11
        cluster.servers[0].pause()
        assert read_results() == {expected_result}
        cluster.servers[0].resume()
        local_router.kill()
        assert read_results() == {expected_result}
