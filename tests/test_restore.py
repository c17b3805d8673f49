"""`lockstep restore` returns to a restored store what the processes hold."""

import contextlib
import shutil
import socket
import threading

import pytest
from harness import BackgroundLoad, SearchError, make_queries, wait_until
from harness.admin import call_admin_service
from harness.backups import ClusterBackup, copy_directory
from harness.recovery import (
    BUSY_EXIT_STATUS,
    CATALOG,
    check_items_are_absent,
    delete_item,
    list_blocked_ids,
    list_problems,
    restart_processes,
    start_cluster_with_takedown,
    wait_for_answer,
    wait_for_live_nodes,
    wait_for_problem,
)
from harness.write_calls import send_write
from lockstep.v1 import admin_pb2

pytestmark = pytest.mark.slow


@pytest.fixture
def cluster(store, start_cluster):
    return start_cluster_with_takedown(store, start_cluster)


def make_changes(cluster):
    """Makes a change of each kind, and returns once every node has them."""
    cluster.run_command("rollout", "v2")
    delete_item(cluster.routers[0], 5)
    cluster.run_command("rollout", "v3", "--hold")
    cluster.run_command("blocklist", "add", 2)


def check_changes(cluster):
    status = cluster.get_status()
    assert "restore_needed" not in list_problems(status)
    assert (status["active"]["version"], status["next"]["version"]) == ("v2", "v3")
    assert status["epoch"] > 2
    assert list_blocked_ids(cluster) == [1, 2]
    check_items_are_absent(cluster, [1, 2, 5])


def check_changes_are_refused(cluster):
    assert "lockstep restore" in wait_for_problem(cluster, "restore_needed")
    for command in ["blocklist add 3", "rollback --from=v2", "rollout v1", "retire"]:
        assert "lockstep restore" in cluster.run_command(*command.split(), expected_status=1).stderr


def test_restore_of_the_store_under_a_running_cluster(cluster):
    backup = ClusterBackup(cluster)
    make_changes(cluster)
    with BackgroundLoad(cluster, {CATALOG.space: make_queries(20)}) as load:
        backup.restore_store()
        with pytest.raises(SearchError):
            delete_item(cluster.servers[0], 6)
        check_changes_are_refused(cluster)
        with pytest.raises(SearchError, match="lockstep restore"):
            delete_item(cluster.servers[0], 6)
        assert not {2, 5} & set(cluster.search(CATALOG.vectors[5], 3000).ids)
        assert "recovered" in cluster.run_command("restore").stdout
        check_changes(cluster)
        load.wait_for_queries()
    assert load.list_errors() == []
    cluster.run_command("activate", "v3")
    delete_item(cluster.servers[0], 6)
    check_items_are_absent(cluster, [1, 2, 5, 6])


@pytest.mark.parametrize("etcd_content", ["current", "backup", "empty"])
def test_restore_of_a_stopped_cluster_twice_from_one_backup(cluster, etcd_content):
    backup = ClusterBackup(cluster)
    make_changes(cluster)
    epochs = [2]
    for item_id in [6, 7]:
        for process in cluster.processes.values():
            process.kill()
        backup.restore_store()
        if etcd_content == "backup":
            backup.restore_etcd()
        elif etcd_content == "empty":
            cluster.etcd_members[0].erase_data()
        restart_processes(cluster.etcd_members + cluster.servers)
        for server in cluster.servers:
            assert 2 not in wait_for_answer(cluster, server, 2).ids
        cluster.controllers[0].restart()
        check_changes_are_refused(cluster)
        cluster.run_command("restore")
        check_changes(cluster)
        epochs.append(cluster.get_status()["epoch"])
        delete_item(cluster.servers[0], item_id)
    assert epochs == sorted(set(epochs))
    check_items_are_absent(cluster, [6, 7])


@pytest.mark.parametrize("is_cold_backup", [False, True])
def test_leader_that_starts_before_the_servers_loses_no_takedown(cluster, is_cold_backup):
    stopped_servers = cluster.servers if is_cold_backup else []
    for server in stopped_servers:
        server.kill()
    wait_for_live_nodes(cluster, len(cluster.servers) - len(stopped_servers))
    backup = ClusterBackup(cluster)
    for server in stopped_servers:
        server.restart()
    cluster.run_command("blocklist", "add", 2)
    backup.restore_both()

    restart_processes(cluster.etcd_members + cluster.controllers)
    wait_for_live_nodes(cluster, 0)
    assert "server-0" in cluster.run_command("restore", expected_status=BUSY_EXIT_STATUS).stderr
    restart_processes(cluster.servers)
    for server in cluster.servers:
        assert 2 not in wait_for_answer(cluster, server, 2).ids
    check_changes_are_refused(cluster)
    cluster.run_command("restore")
    cluster.run_command("blocklist", "add", 3)
    assert list_blocked_ids(cluster) == [1, 2, 3]
    check_items_are_absent(cluster, [1, 2, 3])


def test_waiting_rollout_outlasts_a_restore(cluster):
    backup = ClusterBackup(cluster)
    cluster.run_command("rollout", "v2", "--hold")
    request = admin_pb2.WaitForRolloutRequest(
        rollout_id=int(cluster.get_status()["rollout"]["id"]),
        phase=admin_pb2.ROLLOUT_PHASE_STAGED,
        timeout_ms=100,
    )
    backup.restore_both()
    restart_processes(cluster.etcd_members + cluster.controllers)
    wait_for_live_nodes(cluster, 0)
    response = call_admin_service(cluster, "WaitForRollout", request)
    assert not response.reached and "restored" in response.rollout.waiting_for
    restart_processes(cluster.servers)
    check_changes_are_refused(cluster)
    cluster.run_command("restore")
    wait_until(lambda: call_admin_service(cluster, "WaitForRollout", request).reached)


def test_restore_takes_the_entries_of_servers_that_start_without_etcd(cluster):
    cluster.run_command("rollout", "v2", "--hold")
    backup = ClusterBackup(cluster)
    cluster.run_command("abort", "v2")
    cluster.run_command("blocklist", "add", 2)
    backup.restore_both()
    restart_processes(cluster.etcd_members + cluster.controllers)
    wait_for_live_nodes(cluster, 0)
    # A server loads its table after it has waited for this etcd member, which never responds.
    with socket.create_server(("127.0.0.1", 0)) as silent_member:
        endpoints_flag = f"--etcd-endpoints=127.0.0.1:{silent_member.getsockname()[1]}"
        for server in cluster.servers:
            server.argv = [flag for flag in server.argv if "--etcd-endpoints=" not in flag]
            server.restart(endpoints_flag, wait_until_ready=False)
        wait_until(
            lambda: cluster.run_command("restore", expected_status=None).returncode == 0,
            "a restore that reaches every server",
        )
        assert cluster.get_status()["rollout"]["phase"] == "aborted"
        assert list_blocked_ids(cluster) == [1, 2]


def test_restore_without_a_server_whose_lease_has_not_ended(cluster):
    backup = ClusterBackup(cluster)
    first, *others = cluster.servers
    for server in others:
        server.terminate()
    cluster.run_command("blocklist", "add", 2)
    cluster.controllers[0].terminate()
    backup.restore_store()
    cluster.controllers[0].restart()
    wait_for_problem(cluster, "restore_needed")
    first.kill()
    cluster.run_command("restore", *[f"--without={server.name}" for server in cluster.servers])
    assert "restore_needed" not in list_problems(cluster.get_status())


@pytest.mark.parametrize("role", ["node", "router"])
def test_restore_names_a_paused_process(store, start_cluster, role):
    cluster = start_cluster_with_takedown(store, start_cluster, nodes=3, routers=2)
    backup = ClusterBackup(cluster)
    make_changes(cluster)
    backup.restore_store()
    cluster.controllers[0].restart()
    wait_for_problem(cluster, "restore_needed")
    paused = cluster.processes[f"{role}-1"]
    paused.pause()
    refusal = cluster.run_command("restore", expected_status=BUSY_EXIT_STATUS).stderr
    assert f"lockstep restore --without {paused.name}" in refusal
    check_changes_are_refused(cluster)
    cluster.run_command("restore", "--without", paused.name)
    paused.resume()
    wait_for_live_nodes(cluster, 3)
    check_changes(cluster)
    cluster.run_command("blocklist", "add", 3)


def test_paused_leader_appends_nothing_after_a_restore(store, start_cluster):
    cluster = start_cluster_with_takedown(store, start_cluster, servers=3, controllers=2)
    backup = ClusterBackup(cluster)
    make_changes(cluster)
    leader = cluster.get_leader()
    leader.pause()
    backup.restore_store()
    check_changes_are_refused(cluster)
    cluster.run_command("restore")
    position = delete_item(cluster.servers[0], 6)
    leader.resume()
    assert delete_item(cluster.servers[0], 7) > position
    check_changes(cluster)
    cluster.get_leader().kill()
    assert cluster.get_leader() is leader
    check_changes(cluster)
    check_items_are_absent(cluster, [6, 7])


def test_store_that_lost_the_whole_log(cluster, store):
    cluster_id = cluster.get_status()["cluster_id"]
    make_changes(cluster)
    for process in cluster.etcd_members + cluster.controllers:
        process.erase_data()
    shutil.rmtree(store.path / "clusters")
    restart_processes(cluster.etcd_members + cluster.controllers)
    check_changes_are_refused(cluster)
    cluster.run_command("restore")
    check_changes(cluster)
    assert cluster.get_status()["cluster_id"] == cluster_id


def test_right_store_ends_the_refusal_without_a_restore(cluster, store, tmp_path):
    backup = ClusterBackup(cluster)
    make_changes(cluster)
    cluster.controllers[0].kill()
    copy_directory(store.path, tmp_path / "current")
    backup.restore_store()
    cluster.controllers[0].restart()
    check_changes_are_refused(cluster)
    store.path.rename(tmp_path / "old")
    (tmp_path / "current").rename(store.path)
    cluster.wait_for_status(lambda status: "restore_needed" not in list_problems(status))
    cluster.run_command("blocklist", "add", 3)
    assert (cluster.get_status()["epoch"], list_blocked_ids(cluster)) == (2, [1, 2, 3])


def test_backup_beside_a_stream_of_writes(cluster):
    deleted_ids = []
    is_stopped = threading.Event()

    def delete_items():
        while not is_stopped.is_set():
            delete_item(cluster.servers[0], 100 + len(deleted_ids))
            deleted_ids.append(100 + len(deleted_ids))

    stream = threading.Thread(target=delete_items)
    stream.start()
    try:
        cluster.run_command("rollout", "v2")
        backup = ClusterBackup(cluster)
        cluster.run_command("gc", f"--store={cluster.store.uri}")
        cluster.run_command("blocklist", "add", 2)
    finally:
        is_stopped.set()
        stream.join()
    backup.restore_both()
    restart_processes(cluster.processes.values())
    wait_for_problem(cluster, "restore_needed")
    wait_for_live_nodes(cluster, 3)
    cluster.run_command("restore")
    assert deleted_ids
    check_items_are_absent(cluster, [1, 2, *deleted_ids])


def test_restore_of_an_intact_store_changes_only_the_epoch(cluster):
    make_changes(cluster)
    assert "recovered 0 log entries" in cluster.run_command("restore").stdout
    check_changes(cluster)


def test_restore_succeeds_beside_an_append_of_the_previous_term(cluster):
    is_stopped = threading.Event()

    def delete_items(server):
        while not is_stopped.is_set():
            with contextlib.suppress(SearchError):
                send_write(server, {"changes": [{"delete": {"id": "100"}}]})

    streams = [threading.Thread(target=delete_items, args=[server]) for server in cluster.servers]
    for stream in streams:
        stream.start()
    try:
        for _ in range(10):
            cluster.run_command("blocklist", "add", 2)
            cluster.run_command("restore")
    finally:
        is_stopped.set()
        for stream in streams:
            stream.join()


def test_repeated_restore_request_raises_the_epoch_once(cluster):
    request = admin_pb2.RestoreRequest(header={"request_id": "repeated"})
    epoch = call_admin_service(cluster, "Restore", request).epoch
    assert call_admin_service(cluster, "Restore", request).epoch == epoch
    # The next leader opens the log only after its survey has timed out on this server.
    cluster.servers[2].pause()
    cluster.controllers[0].terminate()
    cluster.controllers[0].restart(wait_until_ready=False)
    assert call_admin_service(cluster, "Restore", request).epoch == epoch
    cluster.servers[2].resume()
    assert wait_for_live_nodes(cluster, 3)["epoch"] == epoch


def test_up_resumes_a_cluster_that_needs_a_restore(cluster):
    backup = ClusterBackup(cluster)
    make_changes(cluster)
    cluster.stop()
    backup.restore_etcd()
    backup.restore_store()
    cluster.start()
    check_changes_are_refused(cluster)
    cluster.run_command("restore")
    check_changes(cluster)
