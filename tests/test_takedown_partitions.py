"""A takedown accounts for routers without a lease, and a router never returns to an older list."""

import shutil

import pytest
from harness import make_catalog, make_queries
from harness.etcd import restore_etcd_member, run_etcdctl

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
    killed.kill()
    cluster.run_command("blocklist", "add", "8")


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
