"""A takedown waits for nodes only, and no process that missed it returns the item."""

import contextlib
import json
import shutil
import signal
import time

import pytest
from harness import Catalog, SearchError, make_catalog, make_queries, wait_until
from harness.catalog import DEFAULT_SPACE
from harness.disruptive_clients import send_http
from harness.etcd import restore_etcd_member, run_etcdctl
from harness.servers import reserve_address

QUERY = make_queries(1)[0]
BUSY_EXIT_STATUS = 75


def pause_until_lease_ends(cluster, router):
    router.pause()
    cluster.wait_for_status(
        lambda status: router.name not in [item["name"] for item in status["routers"]]
    )


@pytest.mark.slow
def test_fails_while_a_server_without_a_lease_may_be_running(start_serving_cluster):
    cluster = start_serving_cluster(servers=3)
    paused, killed = cluster.servers[1:]
    pause_until_lease_ends(cluster, paused)
    # The next leader knows the server from the table.
    cluster.controllers[0].restart()
    error = cluster.run_command("blocklist", "add", "7", expected_status=BUSY_EXIT_STATUS).stderr
    assert paused.name in error
    assert cluster.run_command("blocklist", "list").stdout.split() == ["7"]
    cluster.run_command("blocklist", "remove", "7")
    cluster.run_command("remove-node", paused.name)
    cluster.run_command("blocklist", "add", "7")
    paused.kill()
    # A refused connection could come from a firewall.
    killed.kill()
    error = cluster.run_command("blocklist", "add", "8", expected_status=BUSY_EXIT_STATUS).stderr
    assert killed.name in error and paused.name not in error
    killed.restart()
    cluster.run_command("blocklist", "add", "8")


@pytest.mark.slow
def test_waits_for_a_paused_node_and_not_for_a_paused_router(start_serving_cluster):
    cluster = start_serving_cluster()
    best_id, second_id = cluster.search(QUERY, 2).ids
    router = cluster.routers[1]
    pause_until_lease_ends(cluster, router)
    cluster.run_command("blocklist", "add", str(best_id))
    cluster.nodes[0].pause()
    error = cluster.run_command("blocklist", "add", "8", expected_status=BUSY_EXIT_STATUS).stderr
    assert cluster.nodes[0].name in error and router.name not in error
    cluster.nodes[0].resume()
    router.resume()
    assert cluster.search(QUERY, 1, router).ids[0] == second_id


def test_router_keeps_the_list_of_the_store_across_a_restart(
    start_serving_cluster, store, tmp_path
):
    cluster = start_serving_cluster(routers=1)
    best_id, second_id = cluster.search(QUERY, 2).ids
    etcd = cluster.etcd_members[0]
    run_etcdctl(etcd, "snapshot", "save", tmp_path / "backup.db")
    cluster.run_command("blocklist", "add", str(best_id))
    for process in cluster.processes.values():
        process.erase_data()
    restore_etcd_member(etcd, tmp_path / "backup.db")
    for process in [etcd, *cluster.nodes, *cluster.routers]:
        process.restart()
    assert cluster.search(QUERY, 1).ids[0] == second_id
    # Now neither etcd nor the store has the change.
    shutil.rmtree(store.path / "clusters")
    cluster.routers[0].restart()
    assert cluster.search(QUERY, 1).ids[0] == second_id


def restart_without_etcd(router, etcd_address):
    router.terminate()
    router.argv = [flag for flag in router.argv if not flag.startswith("--etcd-endpoints=")]
    router.restart(f"--etcd-endpoints={etcd_address}")


@contextlib.contextmanager
def search_after_pause(router, request):
    """Pauses router during the block, so that it gets the request before it has read the log.

    Yields a dict that holds the response after the block.
    """
    response = {}
    with contextlib.ExitStack() as stack:
        router.pause()
        try:
            yield response
            body = json.dumps(request | {"timeout_ms": 20_000}).encode()
            connection = send_http(router.http_address, "/v1/search", body, stack)
        finally:
            router.resume()
        response |= json.load(connection.getresponse())


def test_removal_exposes_no_other_item_on_a_router_without_the_list(start_serving_cluster):
    cluster = start_serving_cluster(router_flag=["--drain-delay=0s"])
    best_id, second_id = cluster.search(QUERY, 2).ids
    router = cluster.routers[1]

    def update_list(action, ids):
        cluster.run_command("blocklist", action, "--file=-", input="\n".join(map(str, ids)))

    other_ids = range(10**7, 10**7 + 10_000)
    request = {"vectors": [{"space": DEFAULT_SPACE, "values": QUERY.tolist()}], "k": 1}
    with reserve_address() as etcd_address:
        restart_without_etcd(router, etcd_address)
        with search_after_pause(router, request) as response:
            update_list("add", [best_id, *other_ids])
            update_list("remove", other_ids[:5000])
        assert response["ids"] == [str(second_id)]
        for _ in range(20):
            assert cluster.search(QUERY, 1, router).ids == [second_id]


def test_routers_wait_for_the_store_after_every_process_has_stopped(
    start_serving_cluster, store, tmp_path
):
    cluster = start_serving_cluster(routers=1)
    best_id, second_id = cluster.search(QUERY, 2).ids
    (router,), processes = cluster.routers, cluster.processes.values()
    for process in processes:
        process.kill()
    shutil.copytree(cluster.directory / "data", tmp_path / "backup")
    for process in processes:
        process.restart(wait_until_ready=process is not router)
    wait_until(router.is_ready, "the router to be ready")
    cluster.run_command("blocklist", "add", best_id)

    # The nodes have read the store, so one router can restart without it.
    unmounted_path = store.path.rename(tmp_path / "unmounted")
    router.restart()
    assert cluster.search(QUERY, 1).ids == [second_id]

    for process in processes:
        process.erase_data()
    shutil.copytree(tmp_path / "backup", cluster.directory / "data", dirs_exist_ok=True)
    for process in processes:
        process.restart(wait_until_ready=process.role == "etcd")

    def is_waiting_for_log():
        with contextlib.suppress(OSError):
            return "change log" in router.request_http("GET", "/readyz").text
        return False

    wait_until(is_waiting_for_log, "the router's refusal")
    # Several attempts to read the leader, the nodes and the store.
    time.sleep(3)
    assert is_waiting_for_log()
    for transport in ["grpc", "http"]:
        with pytest.raises(SearchError, match="UNAVAILABLE"):
            cluster.search(QUERY, 1, transport=transport)
    unmounted_path.rename(store.path)
    assert wait_until(lambda: cluster.try_search(QUERY, 1, transport="http")).ids == [second_id]


@pytest.mark.slow
def test_rolling_restart_completes_while_the_store_hangs(s3_store, start_cluster):
    s3_store.build_version("v1", make_catalog())
    cluster = start_cluster(store=s3_store, routers=1)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    s3_store.server.send_signal(signal.SIGSTOP)
    try:
        for process in cluster.nodes + cluster.routers:
            process.restart()
        assert wait_until(lambda: cluster.try_search(QUERY), "an answer").version == "v1"
    finally:
        s3_store.server.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("index", ["exact", "ivf"])
def test_many_blocked_string_ids_need_few_rounds_on_a_router_without_the_list(
    store, start_cluster, tmp_path, index
):
    catalog = make_catalog()
    (ids_path := tmp_path / "ids.txt").write_text("".join(f"sku-{row}\n" for row in catalog.ids))
    queries = make_queries(200) if index == "ivf" else None
    store.build_version(
        "v1", Catalog(catalog.vectors, None), queries, index=index, string_ids=ids_path
    )
    cluster = start_cluster(router_flag=["--drain-delay=0s"])
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    router = cluster.routers[1]
    request = {"vectors": [{"space": catalog.space, "values": QUERY.tolist()}], "k": 20}
    with reserve_address() as etcd_address:
        restart_without_etcd(router, etcd_address)
        body = request | {"k": 1020, "timeout_ms": 20_000}
        ranking = router.request_http("POST", "/v1/search", json=body).json()["string_ids"]
        blocked_ids = [*ranking[:1000], *(f"sold-{row}" for row in range(5000))]
        with search_after_pause(router, request) as response:
            cluster.run_command("blocklist", "add", "--file=-", input="\n".join(blocked_ids))
        assert len(set(response["string_ids"]).difference(blocked_ids)) == 20
        assert index == "ivf" or response["string_ids"] == ranking[1000:]
        wait_until(lambda: router.get_metric("lockstep_router_queries_total") >= 2)
        assert 0 < router.get_metric("lockstep_router_sub_queries_total") < 50
        router.kill()
