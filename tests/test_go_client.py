"""A stock Go client, with the published service config and a router beside the caller."""

import os
import subprocess

import grpc
import pytest
from harness import REPOSITORY, find_tool, make_catalog, wait_until
from harness.search import make_request
from harness.servers import reserve_address
from harness.stock_channel import SERVICE_CONFIG_PATH, open_stock_channel

ITEM_ID = 7
CALL_COUNT = 500
DEBIAN_GO_PATH = "/usr/share/gocode"


@pytest.fixture
def go_client(tmp_path):
    """Generates the stubs as docs/reference/clients.md says, and returns the executable."""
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


def start_router(cluster, directory, etcd_address=None):
    """Adds a router to a cluster of servers, which stops it with the others."""
    server_argv = cluster.servers[0].argv
    etcd_address = etcd_address or cluster.etcd_members[0].grpc_address
    shared_flags = [f"--store={cluster.store.uri}", f"--etcd-endpoints={etcd_address}"]
    with reserve_address() as grpc_address, reserve_address() as http_address:
        argv = [server_argv[0], "router", "--name=local", f"--data-directory={directory}/local"]
        argv += [f"--grpc-port={grpc_address.split(':')[1]}", "--threads=1"]
        argv += [f"--http-port={http_address.split(':')[1]}", *shared_flags]
        router = cluster.add_process("local", "router", argv, directory, grpc_address, http_address)
        wait_until(lambda: "serves HTTP" in router.read_log(), "the router's ports")
    return router


def start_client(go_client, addresses, config_path=SERVICE_CONFIG_PATH):
    return subprocess.Popen(
        [go_client, config_path, str(ITEM_ID), *addresses],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        # Retries are the default from grpc-go 1.42.
        env={"GRPC_GO_RETRY": "on"},
    )


@pytest.fixture
def cluster(store, start_cluster):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(servers=3)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    return cluster


def test_stock_grpc_client_leaves_a_paused_router(cluster):
    first, second, _ = cluster.servers
    request = make_request(item_id=ITEM_ID).SerializeToString()
    # The channel can connect only to the first address, however long that takes.
    second.kill()
    with open_stock_channel([first.grpc_address, second.grpc_address]) as channel:
        search = channel.unary_unary("/lockstep.v1.SearchService/Search")

        def try_search():
            return search.future(request, timeout=2).code() == grpc.StatusCode.OK

        wait_until(try_search, "an answer of the first router")
        second.restart()
        first.pause()
        try:
            wait_until(lambda: cluster.try_search(item_id=ITEM_ID, router=second), "an answer")
            assert any(try_search() for _ in range(3))
            assert search(request, timeout=10)
        finally:
            first.resume()


@pytest.mark.slow
def test_go_client_leaves_a_paused_router(go_client, cluster, tmp_path):
    config_path = tmp_path / "service_config.json"
    config_path.write_text(SERVICE_CONFIG_PATH.read_text().replace("pick_first", "round_robin"))
    first, second, _ = cluster.servers
    with start_client(go_client, [first.grpc_address, second.grpc_address], config_path) as client:

        def are_calls_answered(call_count):
            """Stops at the first failed call."""
            return all(client.stdout.readline().startswith("OK") for _ in range(call_count))

        wait_until(lambda: first.get_metric("lockstep_router_queries_total", code="OK"), "a call")
        first.pause()
        try:
            # The pipe holds fewer earlier results than this.
            assert not are_calls_answered(10_000)
            # Each failed call takes 3 s, and the first keepalive ping follows 10 s of silence.
            assert any(are_calls_answered(CALL_COUNT) for _ in range(6))
        finally:
            first.resume()


def test_no_call_fails_when_a_router_hangs_or_the_local_one_dies(
    go_client, store, start_cluster, tmp_path
):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(servers=3)
    cluster.run_command("rollout", "v1")
    local_router = start_router(cluster, tmp_path)
    addresses = [process.grpc_address for process in [local_router, *cluster.servers]]
    wait_until(local_router.is_ready, "the local router")
    with start_client(go_client, addresses) as client:

        def read_results():
            return {client.stdout.readline() for _ in range(CALL_COUNT)}

        (expected_result,) = read_results()
        assert expected_result.startswith("OK [") and len(expected_result.split()) == 11
        cluster.servers[0].pause()
        assert read_results() == {expected_result}
        cluster.servers[0].resume()
        local_router.kill()
        assert read_results() == {expected_result}


def test_stock_clients_leave_a_router_that_is_not_ready(go_client, store, start_cluster, tmp_path):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(servers=3)
    cluster.run_command("rollout", "v1")
    with reserve_address() as etcd_address:
        local_router = start_router(cluster, tmp_path, etcd_address)
        addresses = [local_router.grpc_address, cluster.servers[0].grpc_address]
        check_health = local_router.get_channel().unary_unary("/grpc.health.v1.Health/Check")
        assert check_health(b"", timeout=30) == b"\x08\x02"  # NOT_SERVING
        with start_client(go_client, addresses) as client:
            assert {client.stdout.readline().split()[0] for _ in range(20)} == {"OK"}

        # The router accepts connections again, so the next client starts on it too.
        check_health(b"", timeout=30, wait_for_ready=True)
        with open_stock_channel(addresses, has_keepalive=False) as channel:
            search = channel.unary_unary("/lockstep.v1.SearchService/Search")
            assert search(make_request(item_id=ITEM_ID).SerializeToString(), timeout=30)
