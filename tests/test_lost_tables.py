"""A routing table from log entries that the store has lost neither serves nor delays a query."""

import shutil
import time

import pytest
from harness import wait_until
from harness.backups import ClusterBackup, copy_disk
from harness.recovery import (
    CATALOG,
    delete_item,
    restart_processes,
    start_cluster_with_takedown,
    wait_for_answer,
    wait_for_live_nodes,
    wait_for_problem,
)

pytestmark = pytest.mark.slow


@pytest.fixture
def cluster(store, start_cluster, tmp_path):
    """The last server is stopped and has the lost activation of v2. The others have v1."""
    cluster = start_cluster_with_takedown(store, start_cluster)
    *others, late = cluster.servers
    backup = ClusterBackup(cluster)
    copy_disk(late, tmp_path / "old-disk")
    cluster.run_command("rollout", "v2", "--wait-for=complete")
    backup.restore_both()
    for server in others:
        server.erase_data()
    restart_processes([*cluster.etcd_members, *cluster.controllers, *others])
    wait_for_live_nodes(cluster, 2)
    for item_id in range(10, 20):
        wait_for_answer(cluster, others[0])
        delete_item(others[0], item_id)
    return cluster


def test_servers_restart_and_resume_beside_a_diverged_one(cluster):
    first, second, late = cluster.servers
    late.restart(wait_until_ready=False)
    wait_for_problem(cluster, "restore_needed")
    for _ in range(3):
        second.restart()
        assert wait_for_answer(cluster, second).version == "v1"
    first.pause()
    # After 4 s without a frame, a router asks all nodes for their tables.
    time.sleep(5)
    first.resume()
    assert wait_for_answer(cluster, first).version == "v1"


def test_server_that_saved_a_lost_table_but_not_its_entry_answers_after_the_restore(
    cluster, tmp_path
):
    late = cluster.servers[2]
    shutil.rmtree(late.data_directory / "log")
    shutil.copytree(tmp_path / "old-disk" / "log", late.data_directory / "log")
    position = cluster.get_status()["log_position"]
    late.restart(wait_until_ready=False)
    wait_for_problem(cluster, "restore_needed")
    wait_until(lambda: late.get_metric("lockstep_node_log_position") >= position, "the new log")
    for _ in range(3):
        assert cluster.try_search(CATALOG.vectors[10], 10, late, timeout_ms=1000) is None
    cluster.run_command("restore")
    assert 10 not in wait_for_answer(cluster, late, 10).ids
