"""Hedging, failover, overload and restarts, as a router's clients see them."""

import functools
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import (
    BackgroundLoad,
    SearchError,
    check_answer,
    make_catalog,
    make_queries,
    wait_until,
)
from harness.catalog import DEFAULT_SPACE

QUERIES = make_queries(50)
QUERY = QUERIES[0]


@pytest.fixture
def start_serving(start_serving_cluster):
    return functools.partial(start_serving_cluster, routers=1, enable_fault_injection=True)


def list_shards(cluster, node):
    status = next(entry for entry in cluster.get_status()["nodes"] if entry["name"] == node.name)
    return sorted(replica["shard"] for replica in status["replicas"])


def wait_for_metric(process, name, **labels):
    wait_until(lambda: process.get_metric(name, **labels) > 0, name)


def test_hedges_reach_the_third_replica(start_serving):
    cluster = start_serving()
    # The router may send every query to one node, so each node in turn is the undelayed one.
    for undelayed_node in cluster.nodes:
        for node in cluster.nodes:
            node.inject_faults(delay_probability=1, delay_ms=60_000)
        undelayed_node.inject_faults()
        # 51 queries with three hedges each stay within the initial hedge budget.
        for query in QUERIES[:17]:
            check_answer(cluster.search(query), cluster.store.versions["v1"], query, 10)
    wait_for_metric(cluster.routers[0], "lockstep_router_hedge_wins_total")


@pytest.mark.parametrize("transport", ["grpc", "http"])
def test_deadline_names_the_late_shards(start_serving, transport):
    cluster = start_serving(router_flag=["--hedging=off"])
    for node in cluster.nodes:
        node.inject_faults(delay_probability=1, delay_ms=5000)
    with pytest.raises(SearchError, match=r"DEADLINE_EXCEEDED.*shard 0") as raised:
        cluster.search(QUERY, timeout_ms=200, transport=transport)
    assert raised.value.http_status in (None, 504)
    assert cluster.routers[0].get_metric("lockstep_router_hedges_total") == 0


@pytest.mark.parametrize("fault", ["kill", "pause", "terminate"])
def test_losing_any_node_fails_no_query(start_serving, fault):
    cluster = start_serving(router_flag=["--hedge-budget=0"])
    with BackgroundLoad(cluster, {DEFAULT_SPACE: QUERIES}, interval_s=0.001) as load:
        for node in cluster.nodes:
            getattr(node, fault)()
            load.wait_for_queries(100)
            node.restart()
            cluster.wait_for_status(
                lambda status: all(
                    entry["live"] and {row["state"] for row in entry["replicas"]} == {"serving"}
                    for entry in status["nodes"]
                )
            )
    load.check_answers()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_shard_without_a_replica(start_serving, fault):
    cluster = start_serving(replicas=1)
    shards = list_shards(cluster, cluster.nodes[0])
    getattr(cluster.nodes[0], fault)()
    for transport in ["grpc", "http"]:
        answer = cluster.search(QUERY, transport=transport, allow_partial=True)
        check_answer(answer, cluster.store.versions["v1"], QUERY, 10, missing_shards=shards)
        start_time = time.monotonic()
        with pytest.raises(SearchError, match=f"UNAVAILABLE.*shard {shards[0]}") as raised:
            cluster.search(QUERY, transport=transport, timeout_ms=25_000)
        assert raised.value.http_status in (None, 503)
        assert time.monotonic() - start_time < 15, "the error waited for the timeout"
    cluster.nodes[0].restart()
    wait_until(lambda: cluster.try_search(QUERY), "a complete answer")


# A burst of all 64 clients is admitted before any reply shows a queue, and a busy machine does not
# have its 2 s of CPU time within the default timeout.
@pytest.mark.parametrize(("initial_client_count", "timeout_ms"), [(4, 10_000), (64, 60_000)])
def test_overload_is_shed_and_ends(start_serving, initial_client_count, timeout_ms):
    cluster = start_serving(router_flag=["--overload-latency=10ms"])
    # At 1,000, one batch can outlast the heartbeat timeout and the deadline on a busy machine.
    for node in cluster.nodes:
        node.inject_faults(slowdown=200)

    # Each response adds a client.
    client_permits = threading.Semaphore(initial_client_count)

    def search(_):
        client_permits.acquire()
        try:
            cluster.search(QUERY, 300, transport="http", timeout_ms=timeout_ms)
        except SearchError as error:
            return error.code, error.http_status
        finally:
            client_permits.release(2)
        return "OK", 200

    with ThreadPoolExecutor(64) as pool:
        results = set()
        wait_until(
            lambda: results.update(pool.map(search, range(500))) or len(results) > 1, "shedding"
        )
    assert results == {("OK", 200), ("RESOURCE_EXHAUSTED", 429)}
    assert search(0) == ("OK", 200)


def test_sigterm_finishes_the_calls_in_flight(start_serving):
    cluster = start_serving(router_flag=["--hedging=off"])
    router = cluster.routers[0]
    for node in cluster.nodes:
        node.inject_faults(delay_probability=1, delay_ms=2000)
    with ThreadPoolExecutor() as pool:
        futures = []
        for transport in ["grpc", "http"]:
            sent_count = router.get_metric("lockstep_router_sub_queries_total")
            futures.append(pool.submit(cluster.search, QUERY, transport=transport))
            wait_until(
                lambda count=sent_count: (
                    router.get_metric("lockstep_router_sub_queries_total") > count
                ),
                "the sub-queries",
            )
        router.terminate()
        for future in futures:
            check_answer(future.result(), cluster.store.versions["v1"], QUERY, 10)


def test_restarts_without_etcd_and_the_store(start_serving, store):
    cluster = start_serving()
    for process in cluster.controllers + cluster.etcd_members:
        process.kill()
    shutil.rmtree(store.path)
    cluster.routers[0].restart()
    check_answer(cluster.search(QUERY), store.versions["v1"], QUERY, 10)


def test_router_without_etcd_catches_up_from_the_nodes(start_serving, store):
    cluster = start_serving(routers=2)
    isolated = cluster.routers[1]
    isolated.terminate()
    new = store.build_version("v2", make_catalog(seed=1, space="new"))
    cluster.run_command("rollout", "v2", "--hold")
    cluster.run_command("activate", "v2")
    for process in cluster.controllers + cluster.etcd_members:
        process.kill()
    isolated.restart()
    answer = wait_until(
        lambda: cluster.try_search(QUERY, router=isolated, space="new", min_epoch=2), "epoch 2"
    )
    check_answer(answer, new, QUERY, 10)
    wait_for_metric(isolated, "lockstep_router_catch_ups_total")
