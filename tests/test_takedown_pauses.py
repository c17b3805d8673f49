"""A router that is paused during a call returns no item that was blocked in the pause."""

import contextlib
import json
import select
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import make_catalog, make_queries, wait_until
from harness.disruptive_clients import send_http
from harness.known_issues import check_guarantee, mark_known_issue
from harness.process import list_threads
from harness.servers import reserve_address

QUERY = make_queries(1)[0]
CATALOG = make_catalog()


@pytest.fixture
def cluster(store, start_cluster):
    store.build_version("v1", CATALOG)
    cluster = start_cluster(nodes=1, replicas=1, routers=1, enable_fault_injection=True)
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


def is_item_returned_after_pause(cluster, router, stop_node=None):
    """Blocks the best item while the router is paused and a node's reply with it is on its way.

    stop_node, if any, is called with the node before the takedown.
    """
    (node,) = cluster.nodes
    node.inject_faults()
    best_id = cluster.search(QUERY, 1, router, timeout_ms=60_000).ids[0]

    def count_searches():
        return node.get_metric("lockstep_node_sub_queries_total", outcome="ok")

    node.inject_faults(delay_probability=1, delay_ms=400)
    search_count = count_searches()
    with ThreadPoolExecutor(1) as executor:
        search = executor.submit(cluster.search, QUERY, 1, router, timeout_ms=60_000)
        wait_until(lambda: count_searches() > search_count, "the node's search")
        router.pause()
        try:
            # The node sends its reply before it learns of the takedown.
            time.sleep(0.5)
            if stop_node:
                stop_node(node)
            cluster.run_command("blocklist", "add", best_id)
            was_running = not search.done()
        finally:
            router.resume()
        return was_running and best_id in search.result().ids


def test_router_without_a_lease_omits_the_item_after_a_short_pause(cluster):
    with run_router_without_etcd(cluster) as router:
        assert not any(is_item_returned_after_pause(cluster, router) for _ in range(2))


@pytest.mark.slow
def test_unknown_router_omits_the_item_after_a_short_pause(cluster):
    with run_router_without_etcd(cluster) as router:
        cluster.run_command("remove-node", router.name)
        # An attempt shows nothing if a busy machine extends its pause to 2 s.
        assert not any(is_item_returned_after_pause(cluster, router) for _ in range(30))


def test_unknown_router_omits_the_item_after_a_restart_of_its_node(cluster):
    with run_router_without_etcd(cluster) as router:
        cluster.run_command("remove-node", router.name)
        assert not is_item_returned_after_pause(cluster, router, lambda node: node.restart())


@pytest.mark.slow
@mark_known_issue("nodes report a silent router until its connections time out")
def test_removed_silent_router_does_not_fail_a_takedown_beside_a_dead_node(store, start_cluster):
    store.build_version("v1", CATALOG)
    cluster = start_cluster(nodes=3, replicas=2, routers=2)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    router = cluster.routers[1]
    cluster.nodes[0].kill()
    cluster.wait_for_status(lambda status: sum(node["live"] for node in status["nodes"]) == 2)
    cluster.search(QUERY, 1, router, timeout_ms=60_000)
    router.pause()
    try:
        cluster.wait_for_status(lambda status: len(status["routers"]) == 1)
        cluster.run_command("remove-node", router.name)
        result = cluster.run_command("blocklist", "add", 1, expected_status=None)
    finally:
        router.resume()
    assert result.returncode == 0 or "a removed router counts until" in result.stderr
    check_guarantee(result.returncode == 0, result.stderr)


@mark_known_issue("P12: only a node with a lease reports the routers that are connected to it")
def test_unknown_router_of_nodes_without_a_lease_fails_a_takedown(cluster):
    (node,) = cluster.nodes
    with run_router_without_etcd(cluster) as router, reserve_address() as etcd_address:
        cluster.run_command("remove-node", router.name)
        node.terminate()
        node.argv = [flag for flag in node.argv if not flag.startswith("--etcd-endpoints=")]
        node.restart(f"--etcd-endpoints={etcd_address}")
        cluster.wait_for_status(lambda status: not status["nodes"][0]["live"])
        best_id = wait_until(lambda: cluster.try_search(QUERY, 1, router), "an answer").ids[0]
        result = cluster.run_command("blocklist", "add", best_id, expected_status=None)
        answer = cluster.search(QUERY, 1, router, timeout_ms=60_000)
        check_guarantee(result.returncode != 0 or best_id not in answer.ids, "the item is returned")


@pytest.mark.slow
def test_router_that_is_paused_while_it_encodes_omits_the_item(cluster):
    (router,) = cluster.routers
    best_id = cluster.search(QUERY, 1).ids[0]
    vector = {"space": CATALOG.space, "values": QUERY.tolist()}
    first_request = {"vectors": [vector], "k": 1000, "timeout_ms": 240_000}
    other_request = {"item_id": best_id, "k": 1000, "timeout_ms": 240_000}
    # Below 64 KiB, so that the bulk threads only encode.
    body = json.dumps({"requests": [first_request] + [other_request] * 1000}).encode()

    def read_encoding_nanoseconds():
        thread_ids = list_threads(router.pid, "bulk-large")
        assert thread_ids
        paths = [Path(f"/proc/{router.pid}/task/{thread_id}/schedstat") for thread_id in thread_ids]
        return sum(int(path.read_text().split()[0]) for path in paths)

    start_nanoseconds = read_encoding_nanoseconds()
    with contextlib.ExitStack() as stack:
        connection = send_http(router.http_address, "/v1/batch_search", body, stack)
        deadline = time.monotonic() + 120
        while read_encoding_nanoseconds() == start_nanoseconds:
            assert time.monotonic() < deadline
            time.sleep(0.001)
        router.pause()
        try:
            cluster.run_command("blocklist", "add", best_id)
            has_started = bool(select.select([connection.sock], [], [], 0)[0])
        finally:
            router.resume()
        responses = json.load(connection.getresponse())["responses"]
    assert len(responses) == 1001 and len(responses[0]["ids"]) == 1000
    assert has_started or str(best_id) not in responses[0]["ids"]
