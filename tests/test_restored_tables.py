"""Commands and epochs that a restore has lost, of which only some processes know, or none."""

import shutil

import numpy as np
import pytest
from harness import wait_until
from harness.backups import SKIPPED_EPOCH_COUNT, ControlStateBackup
from harness.etcd import restore_etcd_member, run_etcdctl
from harness.known_issues import check_guarantee, mark_known_issue
from harness.recovery import (
    CATALOG,
    is_item_returned,
    restart_processes,
    run_until_not_busy,
    start_cluster_with_takedown,
    wait_for_live_nodes,
)
from harness.replicas import has_replica_count
from harness.upserts import run_upsert

pytestmark = pytest.mark.slow


@pytest.fixture
def cluster(store, start_cluster):
    return start_cluster_with_takedown(store, start_cluster)


@pytest.mark.parametrize(("skip_count", "has_takedowns"), [(1, False), (2, False), (1, True)])
def test_skip_of_epochs_keeps_the_upsert_of_a_late_router(
    store, start_cluster, tmp_path, skip_count, has_takedowns
):
    store.build_version("v1", CATALOG)
    run_upsert(store, "u1", "v1", delete_ids=np.array([6]))
    run_upsert(store, "u2", "u1", delete_ids=np.array([7]))
    cluster = start_cluster(routers=2)
    first, late = cluster.routers
    (etcd,) = cluster.etcd_members
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    run_etcdctl(etcd, "snapshot", "save", tmp_path / "early.db")
    cluster.run_command("rollout", "u1")
    if has_takedowns:
        cluster.run_command("blocklist", "add", 1)
    backup = ControlStateBackup(cluster, tmp_path)
    (tmp_path / "early.db").replace(tmp_path / "backup.db")
    if has_takedowns:
        cluster.run_command("blocklist", "add", 2)
    cluster.run_command("rollout", "u2")

    backup.restore_state()
    for process in [*cluster.nodes, first]:
        process.erase_data()
    restart_processes([etcd, *cluster.nodes, first])
    for node in cluster.nodes:
        wait_until(lambda node=node: node.read_log().count("serves HTTP") == 2, "the start")
    cluster.controllers[0].restart()
    cluster.wait_for_status(lambda status: status["epoch"] == 2 + SKIPPED_EPOCH_COUNT)
    if skip_count == 2:
        cluster.controllers[0].terminate()
        for process in [*cluster.nodes, first]:
            process.erase_data()
        restart_processes([*cluster.nodes, first])
        for node in cluster.nodes:
            wait_until(lambda node=node: node.read_log().count("serves HTTP") == 3, "the start")
        cluster.controllers[0].restart()
        cluster.wait_for_status(lambda status: status["epoch"] == 2 + 2 * SKIPPED_EPOCH_COUNT)
    late.restart(wait_until_ready=False)
    status = cluster.wait_for_status(lambda status: status["active"]["version"] == "u2")
    assert status["epoch"] == 3 + skip_count * SKIPPED_EPOCH_COUNT
    for router in cluster.routers:

        def has_adopted_upsert(router=router):
            answer = cluster.try_search(CATALOG.vectors[7], 10, router)
            return answer and answer.epoch == status["epoch"] and 7 not in answer.ids

        wait_until(has_adopted_upsert, "an answer without item 7")
        for item_id in [1, 2]:
            assert is_item_returned(cluster, router, item_id) != has_takedowns


def test_restart_with_one_disk_skips_no_epoch(cluster):
    for process in cluster.controllers + cluster.servers:
        process.kill()
    for server in cluster.servers[:2]:
        server.erase_data()
    restart_processes(cluster.servers + cluster.controllers)
    cluster.wait_for_status(lambda status: all(node["live"] for node in status["nodes"]))
    assert "v2: active, epoch 2" in cluster.run_command("rollout", "v2").stdout


@pytest.mark.parametrize("disk", ["empty", "stale"])
def test_restore_of_etcd_and_the_store_keeps_a_drain(cluster, tmp_path, disk):
    first, *others = cluster.servers
    first.pause()
    shutil.copytree(first.data_directory, tmp_path / "stale-disk")
    first.resume()
    backup = ControlStateBackup(cluster, tmp_path)
    cluster.run_command("drain-node", "server-2", "--no-wait")
    # This waits until every server has the table.
    cluster.run_command("blocklist", "add", 2)
    backup.restore_state()
    first.erase_data()
    if disk == "stale":
        shutil.copytree(tmp_path / "stale-disk", first.data_directory)
    restart_processes([*cluster.etcd_members, *cluster.controllers, first])
    wait_for_live_nodes(cluster, 1)
    # Each command raises the table number.
    for _ in range(40):
        cluster.run_command("blocklist", "remove", 5)
    restart_processes(others)
    status = cluster.wait_for_status(lambda status: all(node["live"] for node in status["nodes"]))
    assert status["nodes"][2]["draining"], "server-2 is no longer draining"


@pytest.mark.parametrize("is_one_server_down", [False, True])
def test_restore_of_etcd_does_not_reuse_an_unacknowledged_epoch(
    cluster, store, tmp_path, is_one_server_down
):
    store.build_version("v3", CATALOG.perturb_shards([1]))
    cluster.run_command("rollout", "v2", "--retain=1h")
    (etcd,) = cluster.etcd_members
    run_etcdctl(etcd, "snapshot", "save", tmp_path / "backup.db")

    def wait_for_version(name):
        def try_search():
            answer = cluster.try_search(CATALOG.vectors[2])
            return answer and answer.version == name and answer

        return wait_until(try_search, f"an answer from {name}")

    unmounted_path = store.path.rename(store.path.with_name("unmounted"))
    with cluster.start_command("rollback", "--from=v2") as rollback:
        try:
            rollback_epoch = wait_for_version("v1").epoch
        finally:
            rollback.kill()
    for process in cluster.processes.values():
        process.erase_data()
    unmounted_path.rename(store.path)

    restore_etcd_member(etcd, tmp_path / "backup.db")
    servers = cluster.servers[: 2 if is_one_server_down else 3]
    restart_processes([etcd, *cluster.controllers, *servers])
    wait_until(lambda: cluster.try_search(CATALOG.vectors[2]), "an answer")
    cluster.wait_for_status(
        lambda status: status["active"] and has_replica_count(status, len(servers))
    )
    assert run_until_not_busy(cluster, "retire").returncode == 0
    assert run_until_not_busy(cluster, "rollout", "v3").returncode == 0
    epoch = wait_for_version("v3").epoch
    assert epoch > rollback_epoch, f"v3 has epoch {epoch}, and v1 had {rollback_epoch}"


def test_returning_table_does_not_undo_a_command_from_after_the_restore(cluster, tmp_path):
    first, *others = cluster.servers
    first.pause()
    shutil.copytree(first.data_directory, tmp_path / "stale-disk")
    first.resume()
    backup = ControlStateBackup(cluster, tmp_path)
    for _ in range(2):
        cluster.run_command("undrain-node", "server-2")
    cluster.run_command("blocklist", "add", 2)
    backup.restore_state()
    first.erase_data()
    shutil.copytree(tmp_path / "stale-disk", first.data_directory)
    restart_processes([*cluster.etcd_members, *cluster.controllers, first])
    wait_for_live_nodes(cluster, 1)
    cluster.run_command("drain-node", "server-1", "--no-wait")
    for _ in range(40):
        cluster.run_command("blocklist", "remove", 5)
    restart_processes(others)
    status = cluster.wait_for_status(lambda status: all(node["live"] for node in status["nodes"]))
    assert status["nodes"][1]["draining"]


def test_restore_of_etcd_under_empty_servers_does_not_reuse_an_epoch(cluster, store, tmp_path):
    def wait_for_epoch(version):
        def try_search():
            answer = cluster.try_search(CATALOG.vectors[2])
            return answer and answer.version == version and answer.epoch

        return wait_until(try_search, f"an answer from {version}")

    store.build_version("v3", CATALOG.perturb_shards([1]))
    cluster.run_command("rollout", "v2", "--retain=1h")
    (etcd,) = cluster.etcd_members
    run_etcdctl(etcd, "snapshot", "save", tmp_path / "backup.db")
    unmounted_path = store.path.rename(store.path.with_name("unmounted"))
    with cluster.start_command("rollback", "--from=v2") as rollback:
        try:
            rollback_epoch = wait_for_epoch("v1")
        finally:
            rollback.kill()
    for process in cluster.processes.values():
        process.erase_data()
    unmounted_path.rename(store.path)
    restart_processes(cluster.processes.values())
    wait_for_live_nodes(cluster, 3)

    # The leader starts after the servers have read the restored table.
    cluster.controllers[0].kill()
    etcd.erase_data()
    restore_etcd_member(etcd, tmp_path / "backup.db")
    etcd.restart()
    wait_for_epoch("v2")
    cluster.controllers[0].restart()
    assert run_until_not_busy(cluster, "retire").returncode == 0
    assert run_until_not_busy(cluster, "rollout", "v3").returncode == 0
    assert wait_for_epoch("v3") > rollback_epoch, "v3 has the epoch of the rollback"


@pytest.mark.parametrize(
    ("lost_command", "later_command"),
    [
        ("drain-node server-2 --no-wait", "undrain-node server-0"),
        ("drain-node server-2 --no-wait", "retire"),
        ("rollout v2 --hold", "drain-node server-2 --no-wait"),
        pytest.param(
            "rollout v2 --hold",
            "retire",
            marks=mark_known_issue("P9: of two histories, only the drain commands are merged"),
        ),
    ],
)
def test_command_after_a_restore_keeps_an_earlier_one(
    cluster, tmp_path, lost_command, later_command
):
    first, *others = cluster.servers
    backup = ControlStateBackup(cluster, tmp_path)
    cluster.run_command(*lost_command.split())
    # This waits until every server has the table.
    cluster.run_command("blocklist", "add", 2)
    backup.restore_state()
    first.erase_data()
    restart_processes([*cluster.etcd_members, *cluster.controllers, first])
    wait_for_live_nodes(cluster, 1)
    assert run_until_not_busy(cluster, *later_command.split()).returncode == 0
    restart_processes(others)
    status = wait_for_live_nodes(cluster, 3)
    is_drained = "drain-node server-2 --no-wait" in (lost_command, later_command)
    assert [node["draining"] for node in status["nodes"]] == [False, False, is_drained]
    is_held = (status["rollout"] or {}).get("version") == "v2"
    check_guarantee(is_held == ("--hold" in lost_command), "the rollout of v2 is lost")
