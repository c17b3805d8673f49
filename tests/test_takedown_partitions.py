"""A takedown accounts for routers without a lease, and a router never returns to an older list."""

import hashlib
import os
import shutil
import signal

import pytest
from harness import Catalog, SearchError, make_catalog, make_queries, wait_until
from harness.etcd import restore_etcd_member, run_etcdctl
from harness.servers import reserve_address

QUERY = make_queries(1)[0]
BUSY_EXIT_STATUS = 75


@pytest.fixture
def start_serving_cluster(store, start_cluster):
    def start(**flags):
        store.build_version("v1", make_catalog())
        cluster = start_cluster(**flags)
        cluster.run_command("rollout", "v1", "--wait-for=complete")
        return cluster

    return start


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
    assert f"routers {paused.name} and nodes {paused.name} have not confirmed" in error
    assert cluster.run_command("blocklist", "list").stdout.split() == ["7"]
    cluster.run_command("blocklist", "remove", "7")
    cluster.run_command("remove-node", paused.name)
    cluster.run_command("blocklist", "add", "7")
    paused.kill()
    # A refused connection could come from a firewall.
    killed.kill()
    error = cluster.run_command("blocklist", "add", "8", expected_status=BUSY_EXIT_STATUS).stderr
    assert f"routers {killed.name} and nodes {killed.name} have not confirmed" in error
    killed.restart()
    cluster.run_command("blocklist", "add", "8")


@pytest.mark.slow
def test_nodes_confirm_integer_ids_for_a_router_without_a_lease(start_serving_cluster):
    cluster = start_serving_cluster()
    best_id, second_id = cluster.search(QUERY, 2).ids
    router = cluster.routers[1]
    pause_until_lease_ends(cluster, router)
    cluster.run_command("blocklist", "add", str(best_id))
    cluster.nodes[0].pause()
    error = cluster.run_command("blocklist", "add", "8", expected_status=BUSY_EXIT_STATUS).stderr
    assert f"routers {router.name} and nodes {cluster.nodes[0].name} have not" in error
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
    # Now no table and no record of the store has the change.
    shutil.rmtree(store.path / "control")
    cluster.routers[0].restart()
    assert cluster.search(QUERY, 1).ids[0] == second_id


def test_removal_exposes_no_other_item_on_a_router_without_the_list(start_serving_cluster):
    cluster = start_serving_cluster()
    best_id, second_id = cluster.search(QUERY, 2).ids
    router = cluster.routers[1]

    def stall_load(processes, ids):
        """A named pipe in the cache blocks the read of the list's blob."""
        digest = hashlib.sha256(b"".join(item.to_bytes(8, "little") for item in ids)).hexdigest()
        for process in processes:
            os.mkfifo(process.data_directory / "blobs" / digest)

    def update_list(action, ids):
        cluster.run_command("blocklist", action, "--file=-", input="\n".join(map(str, ids)))

    other_ids = range(10**7, 10**7 + 10_000)
    stall_load([router], [best_id, *other_ids])
    stall_load(cluster.nodes, [best_id, *other_ids[5000:]])
    with reserve_address() as etcd_address:
        router.terminate()
        router.argv = [flag for flag in router.argv if not flag.startswith("--etcd-endpoints=")]
        router.restart(f"--etcd-endpoints={etcd_address}")
        update_list("add", [best_id, *other_ids])
        assert cluster.search(QUERY, 1, router).ids == [second_id]
        update_list("remove", other_ids[:5000])
        for _ in range(20):
            assert cluster.search(QUERY, 1, router).ids == [second_id]
    for node in cluster.nodes:
        node.kill()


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
    failure = "cannot compare the blocklist"
    failure_count = router.read_log().count(failure)
    for process in processes:
        process.restart(wait_until_ready=process is not router)
    wait_until(lambda: router.read_log().count(failure) >= failure_count + 3, "reads of the store")
    assert "has not verified its blocklist" in router.request_http("GET", "/readyz").text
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
    cluster = start_cluster()
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    router = cluster.routers[1]
    router.terminate()
    router.argv = [flag for flag in router.argv if not flag.startswith("--etcd-endpoints=")]

    def search_string_ids(k):
        request = {"vectors": [{"space": catalog.space, "values": QUERY.tolist()}], "k": k}
        request["timeout_ms"] = 20_000
        return router.request_http("POST", "/v1/search", json=request).json()["string_ids"]

    with reserve_address() as etcd_address:
        router.restart(f"--etcd-endpoints={etcd_address}")
        # Too many for the routing table. A named pipe in the cache blocks the read of their blob.
        blocked_ids = sorted([*search_string_ids(1000), *(f"sold-{row}" for row in range(5000))])
        blob = b"".join(bytes([10, len(text)]) + text.encode() for text in blocked_ids)
        os.mkfifo(router.data_directory / "blobs" / hashlib.sha256(blob).hexdigest())
        cluster.run_command("blocklist", "add", "--file=-", input="\n".join(blocked_ids))
        assert len(set(search_string_ids(2)).difference(blocked_ids)) == 2
        wait_until(lambda: router.get_metric("lockstep_router_queries_total") >= 2)
        assert 0 < router.get_metric("lockstep_router_sub_queries_total") < 50
        router.kill()
