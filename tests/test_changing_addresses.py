"""Clients behind a TCP load balancer or a DNS name, and servers that replace others."""

import asyncio
import contextlib
import json

import grpc
import lockstep
import pytest
from harness import make_catalog, make_queries, run_lockstep, wait_until
from harness.proxies import DnsServer, TcpBalancer, serve_in_background
from harness.recovery import replace_flags
from harness.servers import reserve_address
from harness.stock_channel import CHANNEL_OPTIONS_PATH
from lockstep.v1 import search_pb2


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(controllers=3, routers=1)
    cluster.store.build_version("v1", make_catalog())
    cluster.run_command("rollout", "v1")
    return cluster


def block_with_command(address, item_id):
    run_lockstep("blocklist", "add", item_id, f"--controller-addresses={address}")


def block_with_client(address, item_id):
    with lockstep.AdminClient(address) as admin:
        admin.block_ids([item_id])


def block_with_async_client(address, item_id):
    async def block_item():
        async with lockstep.AsyncAdminClient(address) as admin:
            await admin.block_ids([item_id])

    asyncio.run(block_item())


@pytest.mark.parametrize(
    ("block_item", "item_id"),
    [(block_with_command, 1), (block_with_client, 2), (block_with_async_client, 3)],
)
def test_command_reaches_the_leader_through_a_balancer(cluster, block_item, item_id):
    leader = cluster.get_leader()
    standbys = set(cluster.controllers) - {leader}
    with serve_in_background(TcpBalancer([*standbys, leader])) as balancer:
        block_item("{}:{}".format(*balancer.server_address), item_id)
    assert str(item_id) in cluster.run_command("blocklist", "list").stdout.split()


@contextlib.contextmanager
def connect_python_client(address):
    with lockstep.Client(address) as client:
        yield client.get_epoch


@contextlib.contextmanager
def connect_stock_client(address):
    options = json.loads(CHANNEL_OPTIONS_PATH.read_text()) | {"grpc.enable_http_proxy": 0}
    with grpc.insecure_channel(address, [*options.items()]) as channel:
        method = channel.unary_unary("/lockstep.v1.SearchService/GetEpoch")
        yield lambda: search_pb2.EpochInfo.FromString(method(b"", timeout=1))


@pytest.mark.parametrize("connect_client", [connect_python_client, connect_stock_client])
def test_client_follows_a_dns_name_to_a_new_address(cluster, connect_client):
    def try_get_epoch():
        with contextlib.suppress(lockstep.LockstepError, grpc.RpcError):
            return get_epoch().epoch

    with contextlib.ExitStack() as stack:
        dns_server = stack.enter_context(serve_in_background(DnsServer("127.0.0.1")))
        with serve_in_background(TcpBalancer(cluster.routers)) as old_server:
            port = old_server.server_address[1]
            address = f"dns://127.0.0.1:{dns_server.server_address[1]}/router.test:{port}"
            get_epoch = stack.enter_context(connect_client(address))
            assert get_epoch().epoch == 1
        stack.enter_context(serve_in_background(TcpBalancer(cluster.routers, ("127.0.0.2", port))))
        dns_server.host = "127.0.0.2"
        # By default, gRPC resolves a name at most every 30 s.
        wait_until(try_get_epoch, "an answer from the new address", timeout_s=15)


@pytest.mark.parametrize("stops_first", [False, True])
def test_rolling_replacement_that_waits_for_readiness_keeps_every_shard(
    store, start_cluster, stops_first
):
    store.build_version("v1", make_catalog())
    # The replacement ends within the grace period, also on a slow machine.
    cluster = start_cluster(
        servers=3, router_flag=["--drain-delay=0s"], controller_flag=["--repair-grace-period=10m"]
    )
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    for index, old_server in enumerate(cluster.servers):
        if stops_first:
            old_server.terminate()
        name = f"new-{index}"
        flags = {"name": name, "data-directory": cluster.directory / name}
        with contextlib.ExitStack() as stack:
            addresses = [stack.enter_context(reserve_address()) for _ in range(4)]
            for kind, address in zip(["grpc", "http", "query", "peer"], addresses, strict=True):
                flags[f"{kind}-port"] = address.split(":")[1]
            argv = replace_flags(old_server.argv, flags)
            server = cluster.add_process(name, "server", argv, cluster.directory, *addresses[:2])
            wait_until(server.is_ready, f"{name} to be ready")
        if not stops_first:
            old_server.terminate()
        answer = cluster.try_search(make_queries(1)[0], router=server, timeout_ms=2000)
        assert answer is not None, f"the search failed although {name} was ready"
    # The old servers are missing in three zones, which must not stop an activation.
    store.build_version("v2", make_catalog())
    cluster.run_command("rollout", "v2")
