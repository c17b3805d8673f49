"""Takedowns that a restore of both etcd and the store has lost return from the processes' disks."""

import os
import shutil
import time

import lockstep
import pytest
from harness import wait_until
from harness.backups import ControlStateBackup
from harness.binary import BINARY
from harness.recovery import (
    BUSY_EXIT_STATUS,
    CATALOG,
    is_item_returned,
    restart_processes,
    run_until_not_busy,
)

pytestmark = pytest.mark.slow


@pytest.fixture
def start_serving_cluster(store, start_cluster):
    def start(**flags):
        """v1 is active, and item 1 is blocked."""
        store.build_version("v1", CATALOG)
        cluster = start_cluster(**flags)
        cluster.run_command("rollout", "v1", "--wait-for=complete")
        cluster.run_command("blocklist", "add", 1)
        return cluster

    return start


def list_blocked_ids(cluster):
    return set(cluster.run_command("blocklist", "list").stdout.split())


def wait_for_one_live_node(cluster):
    cluster.wait_for_status(lambda status: sum(node["live"] for node in status["nodes"]) == 1)


# With more changes than one, the lost list has the higher sequence number.
@pytest.mark.parametrize(("disk", "lost_ids"), [("empty", [2]), ("stale", [2, 4, 5])])
def test_restore_of_etcd_and_the_store_keeps_a_takedown(
    start_serving_cluster, tmp_path, disk, lost_ids
):
    cluster = start_serving_cluster(servers=3)
    first, *others = cluster.servers
    backup = ControlStateBackup(cluster, tmp_path)
    first.pause()
    shutil.copytree(first.data_directory, tmp_path / "stale-disk")
    first.resume()
    for item_id in lost_ids:
        cluster.run_command("blocklist", "add", item_id)

    backup.restore_state()
    first.erase_data()
    if disk == "stale":
        shutil.copytree(tmp_path / "stale-disk", first.data_directory)
    restart_processes([*cluster.etcd_members, *cluster.controllers, first])
    wait_for_one_live_node(cluster)
    # The change is saved, but the stopped servers cannot confirm it.
    cluster.run_command("blocklist", "add", 3, expected_status=BUSY_EXIT_STATUS)
    assert list_blocked_ids(cluster) == {"1", "3"}

    restart_processes(others)
    assert not is_item_returned(cluster, others[0], 2)
    expected_ids = set(map(str, [1, 3, *lost_ids]))
    wait_until(lambda: list_blocked_ids(cluster) == expected_ids, "the merged list")
    cluster.run_command("blocklist", "add", 3)
    for server in cluster.servers:
        assert not any(is_item_returned(cluster, server, item_id) for item_id in [3, *lost_ids])

    cluster.run_command("blocklist", "remove", 2)
    others[0].restart()
    assert is_item_returned(cluster, others[0], 2)


def test_removal_after_a_restore_keeps_a_lost_takedown(start_serving_cluster, tmp_path):
    cluster = start_serving_cluster(servers=3)
    first, second, third = cluster.servers
    backup = ControlStateBackup(cluster, tmp_path)
    cluster.run_command("blocklist", "add", 2, 4)
    backup.restore_state()
    first.erase_data()
    restart_processes([*cluster.etcd_members, *cluster.controllers, first])
    wait_for_one_live_node(cluster)
    cluster.run_command("blocklist", "remove", 1)
    cluster.run_command("blocklist", "replace", 3, expected_status=BUSY_EXIT_STATUS)

    second.restart(wait_until_ready=False)
    assert not is_item_returned(cluster, second, 2)
    wait_until(lambda: list_blocked_ids(cluster) == {"1", "2", "3", "4"}, "the merged list")
    # The third server holds the list that has been merged, and must not undo this removal.
    cluster.run_command("blocklist", "remove", 4)
    third.restart()
    cluster.run_command("blocklist", "add", 3)
    assert is_item_returned(cluster, third, 4) and not is_item_returned(cluster, third, 2)


def test_node_restores_more_takedowns_than_one_report_holds(start_serving_cluster, tmp_path):
    cluster = start_serving_cluster(routers=1)
    first, *others = cluster.nodes
    backup = ControlStateBackup(cluster, tmp_path)
    lost_ids = {"2", *map(str, range(10**7, 10**7 + 50_000))}
    saved_path = others[0].data_directory / "blocklist" / "routing-table"
    saved_list = wait_until(lambda: saved_path.exists() and saved_path.read_bytes())
    cluster.run_command("blocklist", "add", "--file=-", input="\n".join(lost_ids))
    wait_until(lambda: saved_path.read_bytes() != saved_list, "the node to save the list")

    backup.restore_state()
    for process in [first, *cluster.routers]:
        process.erase_data()
    restart_processes([*cluster.etcd_members, *cluster.controllers, first, *cluster.routers])
    wait_for_one_live_node(cluster)
    # The only router confirms it.
    cluster.run_command("blocklist", "add", 3)

    restart_processes(others)
    wait_until(lambda: list_blocked_ids(cluster) == {"1", "3", *lost_ids}, "the merged list")
    cluster.run_command("blocklist", "add", 3)
    assert not any(is_item_returned(cluster, cluster.routers[0], item_id) for item_id in [2, 3])


@pytest.mark.parametrize("lost_change_count", [0, 40])
def test_returning_router_keeps_a_takedown_from_after_the_restore(
    start_serving_cluster, tmp_path, lost_change_count
):
    cluster = start_serving_cluster(routers=2)
    first, late = cluster.routers
    backup = ControlStateBackup(cluster, tmp_path)
    cluster.run_command("blocklist", "add", 2, 4)
    # With more changes, the late router's table has a higher number than the restored cluster's.
    for _ in range(1 + lost_change_count):
        cluster.run_command("blocklist", "remove", 4)
    cluster.run_command("blocklist", "add", 2)
    backup.restore_state()
    for process in [*cluster.nodes, first]:
        process.erase_data()
    restart_processes([*cluster.etcd_members, *cluster.controllers, *cluster.nodes, first])
    cluster.wait_for_status(lambda status: all(node["live"] for node in status["nodes"]))
    wait_until(
        lambda: cluster.run_command("blocklist", "add", 3, expected_status=None).returncode == 0,
        "the confirmation of every node",
    )

    def is_merged():
        for router in cluster.routers:
            answer = cluster.try_search(CATALOG.vectors[3], 10, router)
            assert not answer or 3 not in answer.ids
        return answer and list_blocked_ids(cluster) == {"1", "2", "3"}

    late.restart(wait_until_ready=False)
    wait_until(is_merged, "an answer of the late router, and the merged list")


# Without a lost command, the many changes give the late router the higher table number.
@pytest.mark.parametrize(
    ("has_lost_command", "lost_ids"), [(True, [2]), (True, [2, 4, 5]), (False, range(100, 160))]
)
def test_returning_router_does_not_stop_the_running_one(
    start_serving_cluster, tmp_path, has_lost_command, lost_ids
):
    cluster = start_serving_cluster(routers=2)
    first, late = cluster.routers
    (controller,) = cluster.controllers
    cluster.nodes[0].pause()
    shutil.copytree(cluster.nodes[0].data_directory, tmp_path / "stale-disk")
    cluster.nodes[0].resume()
    backup = ControlStateBackup(cluster, tmp_path)
    if has_lost_command:
        cluster.run_command("undrain-node", "node-0")
    # This waits until every router has saved the table.
    for item_id in lost_ids:
        cluster.run_command("blocklist", "add", item_id)
    backup.restore_state()
    for process in [*cluster.nodes, first]:
        process.erase_data()
    if not has_lost_command:
        # This confirms the epoch, so the leader skips none.
        shutil.copytree(tmp_path / "stale-disk", cluster.nodes[0].data_directory)
    restart_processes([*cluster.etcd_members, controller, *cluster.nodes, first])
    cluster.wait_for_status(lambda status: all(node["live"] for node in status["nodes"]))
    wait_until(
        lambda: cluster.run_command("blocklist", "add", 3, expected_status=None).returncode == 0,
        "the confirmation of every node",
    )
    # Without a leader, the late router's table reaches the other one through the nodes.
    controller.kill()
    assert not is_item_returned(cluster, first, 3)
    peer_table_count = first.get_metric("lockstep_peer_tables_total")

    def has_adopted_table():
        assert 3 not in cluster.search(CATALOG.vectors[3], 10, first).ids
        return first.get_metric("lockstep_peer_tables_total") != peer_table_count

    late.restart(wait_until_ready=False)
    wait_until(has_adopted_table, "the first router to adopt the late router's table")
    for _ in range(100):
        assert 3 not in cluster.search(CATALOG.vectors[3], 10, first).ids

    controller.restart()
    expected_ids = set(map(str, [1, 3, *lost_ids]))
    wait_until(lambda: list_blocked_ids(cluster) == expected_ids, "the merged list")
    assert not any(is_item_returned(cluster, late, item_id) for item_id in [3, *lost_ids])


def test_restart_before_the_merge_keeps_a_large_lost_list(start_serving_cluster, store, tmp_path):
    cluster = start_serving_cluster(servers=3)
    store.build_version("v2", CATALOG.perturb_shards([0]))
    *empty, holder = cluster.servers
    backup = ControlStateBackup(cluster, tmp_path)
    lost_ids = {"2", *map(str, range(10**7, 10**7 + 5000))}
    cluster.run_command("blocklist", "add", "--file=-", input="\n".join(lost_ids))
    backup.restore_state()
    for server in empty:
        server.erase_data()
    restart_processes([*cluster.etcd_members, *cluster.controllers, *empty])
    cluster.wait_for_status(lambda status: sum(node["live"] for node in status["nodes"]) == 2)
    cluster.run_command("blocklist", "add", 3, expected_status=BUSY_EXIT_STATUS)
    cluster.run_command("rollout", "v2", "--retain=1h")
    cluster.controllers[0].kill()

    # This sparse file exceeds the spare space, so a trim deletes it and every older spare file.
    spare_path = holder.data_directory / "blobs" / ("0" * 64)
    with spare_path.open("wb") as spare_file:
        spare_file.truncate(1 << 36)
    os.utime(spare_path, (time.time() + 3600,) * 2)
    holder.restart(wait_until_ready=False)
    wait_until(lambda: not spare_path.exists(), "a trim of the cache")
    # This ends the lease of its report.
    holder.terminate()
    restart_processes([holder, *cluster.controllers])
    wait_until(lambda: list_blocked_ids(cluster) == {"1", "3", *lost_ids}, "the merged list")


@pytest.mark.parametrize(
    ("id_prefix", "lost_actions", "has_lost_term"),
    [
        ("S", ["add"], False),
        ("S", ["add", "add"], True),
        ("", ["add", "remove"], False),
        ("S", ["remove"], True),
        ("", ["add", "remove"], True),
        ("S", ["add", "remove"], True),
    ],
)
def test_nodes_filter_for_a_router_that_was_paused_through_a_restore(
    store, start_cluster, tmp_path, id_prefix, lost_actions, has_lost_term
):
    ids = [f"{id_prefix}{row}" if id_prefix else row for row in range(len(CATALOG.ids))]
    lockstep.build_version(store.uri, "v1", CATALOG.space, CATALOG.vectors, ids=ids, binary=BINARY)
    lockstep.build_version(
        store.uri, "u1", base="v1", upsert=True, delete_ids=ids[6:7], binary=BINARY
    )
    cluster = start_cluster(routers=2)
    first, late = cluster.routers
    (controller,) = cluster.controllers
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    cluster.run_command("blocklist", "add", ids[1])
    backup = ControlStateBackup(cluster, tmp_path)
    cluster.nodes[0].pause()
    shutil.copytree(cluster.nodes[0].data_directory, tmp_path / "stale-disk")
    cluster.nodes[0].resume()
    if has_lost_term:
        controller.restart()
    # With its higher epoch, the late router adopts no table of the restored cluster.
    cluster.run_command("rollout", "u1")
    for index, action in enumerate(lost_actions):
        cluster.run_command("blocklist", action, ids[10 + index if action == "add" else 1])
    late.pause()
    backup.restore_state(spared_processes=[late])
    for process in [*cluster.nodes, first]:
        process.erase_data()
    shutil.copytree(tmp_path / "stale-disk", cluster.nodes[0].data_directory)
    restart_processes([*cluster.etcd_members, controller, *cluster.nodes, first])
    wait_until(lambda: cluster.try_search(CATALOG.vectors[3], 10, first), "an answer")
    run_until_not_busy(cluster, "blocklist", "add", ids[3])
    controller.kill()
    late.resume()

    def search_late_router():
        request = {"vectors": [{"space": CATALOG.space, "values": CATALOG.vectors[3].tolist()}]}
        response = late.request_http("POST", "/v1/search", json=request | {"k": 10})
        assert f'"{ids[3]}"' not in response.text
        return response.ok

    for _ in range(20):
        wait_until(search_late_router, "an answer of the late router")
