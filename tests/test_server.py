"""Servers: a router and a node in one process."""

import json

import lockstep
import pytest
from harness import BackgroundLoad, check_answer, make_catalog, make_queries, run_lockstep
from harness.catalog import DEFAULT_SPACE

QUERIES = make_queries(50)


@pytest.fixture
def start_servers(start_serving_cluster):
    def start(server_count=3, **flags):
        return start_serving_cluster(servers=server_count, enable_fault_injection=True, **flags)

    return start


def test_server_is_a_node_and_a_router_for_every_client(start_servers):
    cluster = start_servers(6, server_flag=["--threads=5"])
    version, query = cluster.store.versions["v1"], QUERIES[0]
    names = {server.name for server in cluster.servers}
    status = cluster.get_status()
    assert {node["name"] for node in status["nodes"]} == names
    assert {router["name"] for router in status["routers"]} == names
    for server in cluster.servers:
        for transport in ("grpc", "http"):
            check_answer(cluster.search(query, 10, server, transport), version, query, 10)
    addresses = [server.grpc_address for server in cluster.servers]
    assert lockstep._connection.read_router_addresses(cluster.cluster_file) == addresses
    item_id = cluster.search(query).ids[0]
    answer = json.loads(cluster.run_command("search", f"--item-id={item_id}", "--json").stdout)
    assert answer["version"] == "v1"


def test_local_straggler_is_hedged_to_a_peer(start_servers):
    cluster = start_servers()
    for server in cluster.servers:
        server.inject_faults(delay_probability=1, delay_ms=60_000)
        for query in QUERIES[:10]:
            check_answer(cluster.search(query, 10, server), cluster.store.versions["v1"], query, 10)
        server.inject_faults()


@pytest.mark.parametrize("stop", ["kill", "terminate", "erase_data"])
def test_rollout_and_lost_server_fail_no_query(start_servers, stop):
    cluster = start_servers(6)
    cluster.store.build_version("v2", make_catalog(seed=2, space="model-b"))
    queries = {DEFAULT_SPACE: QUERIES, "model-b": QUERIES}
    with BackgroundLoad(cluster, queries, failover=True) as load:
        getattr(cluster.servers[0], stop)()
        load.wait_for_queries()
        cluster.servers[0].restart()
        cluster.run_command("rollout", "v2")
        load.wait_for_queries()
    assert load.check_answers() == {"v1", "v2"}


def test_up_refuses_servers_with_nodes(tmp_path):
    flags = [f"--directory={tmp_path}", f"--store={tmp_path}/store", "--servers=3", "--nodes=3"]
    result = run_lockstep("up", *flags, expected_status=2)
    assert "--servers" in result.stderr
