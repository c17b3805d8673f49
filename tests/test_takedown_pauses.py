"""No search that starts after a takedown returns the item, on any router in any state."""

import contextlib
import json

import pytest
from harness import make_catalog, make_queries, wait_until
from harness.disruptive_clients import send_http
from harness.servers import reserve_address

QUERY = make_queries(1)[0]
CATALOG = make_catalog()
BUSY_EXIT_STATUS = 75


@pytest.fixture
def cluster(store, start_cluster):
    store.build_version("v1", CATALOG)
    cluster = start_cluster(nodes=1, replicas=1, routers=1, router_flag=["--drain-delay=0s"])
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    return cluster


@contextlib.contextmanager
def run_router_without_etcd(cluster):
    (router,) = cluster.routers
    with reserve_address() as etcd_address:
        router.terminate()
        router.argv = [flag for flag in router.argv if not flag.startswith("--etcd-endpoints=")]
        router.restart(f"--etcd-endpoints={etcd_address}", "--hedging=off")
        cluster.wait_for_status(lambda status: not status["routers"])
        yield router


def check_search_after_pause(cluster, router, stop_node=None):
    """Blocks the best item while the router is paused, and sends a search before it resumes.

    stop_node, if any, is called with the node before the takedown.
    """
    best_id, second_id = cluster.search(QUERY, 2, router, timeout_ms=60_000).ids
    vector = {"space": CATALOG.space, "values": QUERY.tolist()}
    requests = [{"vectors": [vector]}, {"item_id": best_id}]
    with contextlib.ExitStack() as stack:
        router.pause()
        try:
            if stop_node:
                stop_node(*cluster.nodes)
            cluster.run_command("blocklist", "add", best_id)
            bodies = [json.dumps(item | {"k": 1, "timeout_ms": 60_000}) for item in requests]
            connections = [
                send_http(router.http_address, "/v1/search", body.encode(), stack)
                for body in bodies
            ]
        finally:
            router.resume()
        by_vector, by_item = (json.load(connection.getresponse()) for connection in connections)
    assert by_vector.get("ids") == [str(second_id)], by_vector
    assert by_item.get("code") == "NOT_FOUND", by_item


def test_router_omits_the_item_after_a_pause(cluster):
    for _ in range(10):
        check_search_after_pause(cluster, *cluster.routers)


def test_router_without_a_lease_omits_the_item_after_a_pause(cluster):
    with run_router_without_etcd(cluster) as router:
        for _ in range(30):
            check_search_after_pause(cluster, router)


def test_router_without_a_lease_omits_the_item_after_a_restart_of_its_node(cluster):
    with run_router_without_etcd(cluster) as router:
        check_search_after_pause(cluster, router, lambda node: node.restart())


def test_silent_router_does_not_fail_a_takedown_beside_a_removed_node(store, start_cluster):
    store.build_version("v1", CATALOG)
    cluster = start_cluster(nodes=3, replicas=2, routers=2)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    router = cluster.routers[1]
    best_id, second_id = cluster.search(QUERY, 2, router).ids
    cluster.nodes[0].kill()
    router.pause()
    try:
        cluster.wait_for_status(lambda status: sum(node["live"] for node in status["nodes"]) == 2)
        cluster.run_command("remove-node", cluster.nodes[0].name)
        cluster.run_command("blocklist", "add", best_id)
    finally:
        router.resume()
    assert cluster.search(QUERY, 1, router).ids == [second_id]


@pytest.mark.slow
def test_router_and_node_without_leases_return_no_item_after_a_confirmation(cluster):
    (node,) = cluster.nodes
    with run_router_without_etcd(cluster) as router, reserve_address() as etcd_address:
        node.terminate()
        original_argv = node.argv
        node.argv = [flag for flag in node.argv if not flag.startswith("--etcd-endpoints=")]
        node.restart(f"--etcd-endpoints={etcd_address}")
        cluster.wait_for_status(lambda status: not status["nodes"][0]["live"])
        best_id, second_id = wait_until(lambda: cluster.try_search(QUERY, 2, router)).ids
        node.pause()
        result = cluster.run_command("blocklist", "add", best_id, expected_status=BUSY_EXIT_STATUS)
        assert node.name in result.stderr

        # The router confirms nothing, and may resume without the takedown.
        router.pause()
        node.argv = original_argv
        node.restart()
        cluster.run_command("blocklist", "add", best_id)
        router.resume()
        assert wait_until(lambda: cluster.try_search(QUERY, 1, router)).ids == [second_id]
