"""The leader refills an emptied or restored etcd, without a command and without a loss."""

import contextlib
import os

import lockstep
import numpy as np
import pytest
from harness import BackgroundLoad, make_queries, wait_until
from harness.backups import ClusterBackup, copy_disk, replace_disk, unmount_store
from harness.catalog import Catalog
from harness.recovery import (
    BUSY_EXIT_STATUS,
    CATALOG,
    check_items_are_absent,
    delete_item,
    list_blocked_ids,
    list_problems,
    replace_flags,
    restart_processes,
    start_cluster_with_takedown,
    wait_for_answer,
    wait_for_live_nodes,
    wait_for_problem,
)
from harness.replicas import has_replica_count
from harness.search import call_search_service, make_request
from harness.servers import reserve_address

pytestmark = pytest.mark.slow


@pytest.fixture
def cluster(store, start_cluster):
    return start_cluster_with_takedown(store, start_cluster)


def wait_for_refill(cluster):
    (controller,) = cluster.controllers
    wait_until(controller.is_ready, "the controller")
    wait_until(
        lambda: controller.get_metric("lockstep_controller_adopted_tables_total"), "the refill"
    )
    return cluster.get_status()


def restart_with_empty_disks(cluster, servers):
    """Leaves the other servers stopped, with their disks."""
    for server in cluster.servers:
        server.kill()
    processes = cluster.etcd_members + cluster.controllers + servers
    for process in processes:
        process.erase_data()
    restart_processes(processes)
    return wait_for_live_nodes(cluster, len(servers))


def restart_etcd_with_new_servers(cluster, server_count):
    """Empties etcd, and adds servers with new names, addresses and data directories."""
    (etcd,) = cluster.etcd_members
    for process in [etcd, *cluster.controllers]:
        process.erase_data()
    for process in [etcd, *cluster.controllers]:
        process.restart()
    directory = cluster.directory
    names = [f"new-{index}" for index in range(server_count)]
    with contextlib.ExitStack() as stack:
        for name, server in zip(names, cluster.servers, strict=False):
            flags = {"name": name, "data-directory": directory / name}
            flags["etcd-endpoints"] = etcd.grpc_address
            addresses = [stack.enter_context(reserve_address()) for _ in range(4)]
            for kind, address in zip(["grpc", "http", "query", "peer"], addresses, strict=True):
                flags[f"{kind}-port"] = address.split(":")[1]
            argv = replace_flags(server.argv, flags)
            cluster.add_process(name, "server", argv, directory, *addresses[:2])
        wait_for_live_nodes(cluster, server_count)


@pytest.mark.parametrize("loss", ["empty", "backup", "old disk"])
def test_commands_that_reached_no_server(cluster, tmp_path, loss):
    (etcd,) = cluster.etcd_members
    cluster.run_command("rollout", "v2", "--hold")
    backup = ClusterBackup(cluster)
    if loss == "old disk":
        copy_disk(etcd, tmp_path / "old-disk")
        os.sync()
    for server in cluster.servers:
        server.kill()
    cluster.run_command("abort", "v2")
    cluster.run_command("drain-node", "server-2", "--no-wait")

    cluster.controllers[0].kill()
    etcd.erase_data()
    if loss == "backup":
        backup.restore_etcd()
    elif loss == "old disk":
        replace_disk(etcd, tmp_path / "old-disk")
    restart_processes([etcd, *cluster.controllers, *cluster.servers])
    status = wait_for_refill(cluster)
    assert (status["rollout"]["version"], status["rollout"]["phase"]) == ("v2", "aborted")
    assert [node["draining"] for node in status["nodes"]] == [False, False, True]


@pytest.mark.parametrize("loss", ["empty", "backup"])
def test_refill_keeps_the_repairs_since_the_last_command(store, start_cluster, loss):
    flags = {"nodes": 6, "controller_flag": ["--repair-grace-period=1s"]}
    cluster = start_cluster_with_takedown(store, start_cluster, **flags)
    backup = ClusterBackup(cluster)
    dead, *survivors = cluster.nodes
    dead.kill()
    wait_for_live_nodes(cluster, 5)
    cluster.wait_for_status(has_replica_count)

    def count_loads():
        return sum(node.get_metric("lockstep_node_replica_loads_total") for node in survivors)

    load_count = count_loads()
    with BackgroundLoad(cluster, {CATALOG.space: make_queries(20)}) as load:
        cluster.etcd_members[0].erase_data()
        if loss == "backup":
            backup.restore_etcd()
        cluster.etcd_members[0].restart()
        wait_for_refill(cluster)
        wait_for_live_nodes(cluster, 5)
        cluster.wait_for_status(has_replica_count)
        load.wait_for_queries()
    assert load.list_errors() == []
    assert count_loads() == load_count


def test_one_stale_server_does_not_refill_etcd_during_a_store_outage(cluster, store):
    cluster.run_command("rollout", "v2", "--hold")
    stale, *current = cluster.servers
    stale.kill()
    cluster.run_command("abort", "v2")
    with unmount_store(store):
        for server in current:
            server.pause()
        cluster.etcd_members[0].erase_data()
        cluster.etcd_members[0].restart()
        stale.restart(wait_until_ready=False)
        assert "the store is unavailable" in wait_for_problem(cluster, "recovery_blocked")
        for server in current:
            server.resume()
    assert wait_for_refill(cluster)["rollout"]["phase"] == "aborted"


def test_restore_of_etcd_does_not_return_a_removed_node(store, start_cluster):
    cluster = start_cluster_with_takedown(store, start_cluster, nodes=4)
    backup = ClusterBackup(cluster)
    cluster.nodes[3].kill()
    wait_for_live_nodes(cluster, 3)
    cluster.run_command("remove-node", "node-3")
    backup.restore_etcd()
    cluster.etcd_members[0].restart()
    wait_for_refill(cluster)
    cluster.run_command("blocklist", "add", 2)
    assert len(cluster.get_status()["nodes"]) == 3


def test_server_with_a_new_disk_does_not_answer_from_a_restored_epoch(cluster):
    backup = ClusterBackup(cluster)
    cluster.run_command("rollout", "v2")
    for process in cluster.processes.values():
        process.erase_data()
    backup.restore_etcd()
    restart_processes(cluster.etcd_members + cluster.servers)
    for server in cluster.servers:
        wait_until(lambda server=server: server.read_log().count("serves HTTP") == 2, "the start")
        wait_until(lambda server=server: server.get_metric("lockstep_node_replica_loads_total"))
    for server in cluster.servers:
        assert not cluster.try_search(CATALOG.vectors[0], 1, server)
    cluster.controllers[0].restart()
    answer = wait_for_answer(cluster, cluster.servers[0])
    assert (answer.version, answer.epoch) == ("v2", 2)


def test_takedown_in_an_emptied_etcd_waits_for_unregistered_servers(cluster):
    old_servers = cluster.servers
    with reserve_address() as unreachable_address:
        for server in old_servers:
            server.argv = replace_flags(server.argv, {"etcd-endpoints": unreachable_address})
        restart_processes(old_servers)
        assert 2 in wait_for_answer(cluster, old_servers[0], 2).ids
        restart_etcd_with_new_servers(cluster, 1)
        result = cluster.run_command("blocklist", "add", 2, expected_status=BUSY_EXIT_STATUS)
    assert "server-0, server-1, server-2" in result.stderr


@pytest.mark.parametrize("remedy", ["restart", "removal"])
def test_new_servers_in_an_emptied_etcd_continue_the_cluster(cluster, remedy):
    cluster_id = cluster.get_status()["cluster_id"]
    old_servers = cluster.servers
    for server in old_servers:
        server.kill()
    restart_etcd_with_new_servers(cluster, 2)
    if remedy == "restart":
        restart_processes(old_servers)
        wait_for_live_nodes(cluster, 5)
    else:
        for server in old_servers:
            cluster.run_command("remove-node", server.name)
    assert "v2: active, epoch 2" in cluster.run_command("rollout", "v2").stdout
    status = cluster.get_status()
    assert status["cluster_id"] == cluster_id and "other_cluster" not in list_problems(status)
    check_items_are_absent(cluster, [1])


def test_loss_of_most_disks_keeps_the_epochs_writes_and_takedowns(cluster):
    cluster_id = cluster.get_status()["cluster_id"]
    cluster.run_command("rollout", "v2")
    delete_item(cluster.servers[0], 5)
    cluster.run_command("blocklist", "add", 2)
    restart_with_empty_disks(cluster, cluster.servers[:2])
    assert "v1: active, epoch 3" in cluster.run_command("rollback", "--from=v2").stdout
    with lockstep.AdminClient([item.grpc_address for item in cluster.controllers]) as admin:
        assert admin.roll_out("v3").epoch == 4
    assert cluster.get_status()["cluster_id"] == cluster_id
    # The killed server may still be running.
    cluster.run_command("blocklist", "add", 3, expected_status=BUSY_EXIT_STATUS)
    cluster.servers[2].restart()
    cluster.run_command("blocklist", "add", 3)
    check_items_are_absent(cluster, [1, 2, 3, 5])


@pytest.mark.parametrize("is_emptied_afterwards", [False, True])
def test_etcd_backup_from_before_the_loss_of_every_disk(cluster, is_emptied_afterwards):
    (etcd,) = cluster.etcd_members
    backup = ClusterBackup(cluster)
    restart_with_empty_disks(cluster, cluster.servers)
    cluster.run_command("rollout", "v2")
    cluster.run_command("blocklist", "add", 2)
    cluster.controllers[0].kill()
    backup.restore_etcd()
    etcd.restart()
    if is_emptied_afterwards:
        etcd.erase_data()
        etcd.restart()
    cluster.controllers[0].restart()
    status = wait_for_live_nodes(cluster, 3)
    assert (status["epoch"], list_blocked_ids(cluster)) == (2, [1, 2])
    for server in cluster.servers:
        assert wait_for_answer(cluster, server).version == "v2"
    check_items_are_absent(cluster, [1, 2])


@pytest.mark.parametrize("is_renamed", [False, True])
def test_takedown_before_paused_servers_have_registered_again(cluster, is_renamed):
    cluster_id = cluster.get_status()["cluster_id"]
    empty, *survivors = cluster.servers
    for server in survivors:
        server.pause()
    for process in [empty, *cluster.etcd_members]:
        process.erase_data()
    if is_renamed:
        empty.argv = replace_flags(empty.argv, {"name": "replacement"})
    restart_processes([*cluster.etcd_members, empty])
    assert wait_for_refill(cluster)["cluster_id"] == cluster_id
    result = cluster.run_command("blocklist", "add", 2, expected_status=BUSY_EXIT_STATUS)
    assert "server-1, server-2" in result.stderr
    for server in survivors:
        server.resume()
    wait_for_live_nodes(cluster, 3)
    assert list_blocked_ids(cluster) == [1, 2]
    check_items_are_absent(cluster, [1, 2])


@pytest.mark.parametrize("server_count", [3, 2])
def test_loss_of_every_disk_keeps_the_writes_of_ivf_and_string_ids(
    store, start_cluster, tmp_path, server_count
):
    random = np.random.default_rng(0)
    rows = random.choice(random.standard_normal((250, 32)), 24_600)
    rows = (rows + 0.3 * random.standard_normal(rows.shape)).astype(np.float32)
    queries, vectors = rows[:600], rows[600:]
    ids_path = tmp_path / "ids.txt"
    ids_path.write_text("".join(f"item-{item_id}\n" for item_id in range(len(vectors))))
    flags = {"index": "ivf", "string_ids": ids_path, "log_position": 0}
    for name in ["v1", "v2"]:
        store.build_version(name, Catalog(vectors, None), queries, **flags)
    cluster = start_cluster(servers=3)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    delete_item(cluster.servers[0], "item-5")
    cluster.run_command("blocklist", "add", "item-1")
    assert restart_with_empty_disks(cluster, cluster.servers[:server_count])["epoch"] == 1

    server = cluster.servers[0]
    for version in ["v1", "v2"]:
        cluster.run_command("rollout", version)
        wait_until(lambda: cluster.try_search(vectors[0]), "an answer")
        for row in [1, 2, 5]:
            response = call_search_service(server, "Search", make_request(vectors[row], k=100))
            assert (response.version, f"item-{row}" in response.string_ids) == (version, row == 2)
