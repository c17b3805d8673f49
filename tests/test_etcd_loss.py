"""An acknowledged command survives the loss of etcd's writes, whichever process returns first."""

import contextlib
import os
import shutil
import socket
import subprocess

import pytest
from harness import make_catalog, make_queries, wait_until
from harness.backups import SKIPPED_EPOCH_COUNT, ControlStateBackup
from harness.etcd import restore_etcd_member, run_etcdctl
from harness.servers import reserve_address

TABLE_NUMBERS_PER_EPOCH = 10**9


@pytest.fixture
def cluster(store, start_cluster):
    """v1 is active, and v2 is held."""
    store.build_version("v1", make_catalog())
    store.build_version("v2", make_catalog().perturb_shards([0]))
    cluster = start_cluster(servers=3)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    cluster.run_command("rollout", "v2", "--hold")
    return cluster


@contextlib.contextmanager
def unmount_store(store):
    moved_path = store.path.rename(store.path.with_name("unmounted"))
    yield
    moved_path.rename(store.path)


def wait_for_blocked_recovery(cluster):
    def find_message():
        result = cluster.run_command("status", expected_status=None)
        return "nothing changes" in result.stdout and result.stdout

    return wait_until(find_message, "the problem recovery_blocked")


def wait_for_leader(cluster):
    return cluster.wait_for_status(lambda status: status["leader"] and status["epoch"])


@pytest.mark.parametrize("loss", ["empty", "backup", "old disk"])
def test_commands_that_reached_no_server(cluster, tmp_path, loss):
    (etcd,) = cluster.etcd_members
    run_etcdctl(etcd, "snapshot", "save", tmp_path / "backup.db")
    if loss == "old disk":
        etcd.pause()
        shutil.copytree(etcd.data_directory, tmp_path / "old-disk")
        etcd.resume()
        # The leader must outlast the copy and its writeback: a new one would wait for a server.
        os.sync()
        wait_for_leader(cluster)
    for server in cluster.servers:
        server.kill()
    cluster.run_command("abort", "v2")
    cluster.run_command("drain-node", "server-2", "--no-wait")

    cluster.controllers[0].kill()
    etcd.erase_data()
    if loss == "backup":
        restore_etcd_member(etcd, tmp_path / "backup.db")
    elif loss == "old disk":
        shutil.copytree(tmp_path / "old-disk", etcd.data_directory)
    for process in [etcd, *cluster.controllers, *cluster.servers]:
        process.restart(wait_until_ready=False)
    status = wait_for_leader(cluster)
    assert (status["rollout"]["version"], status["rollout"]["phase"]) == ("v2", "aborted")
    assert [node["draining"] for node in status["nodes"]] == [False, False, True]


@pytest.mark.slow
def test_one_stale_server_does_not_refill_etcd_during_a_store_outage(cluster, store):
    stale, *current = cluster.servers
    stale.kill()
    cluster.run_command("abort", "v2")
    # This waits until the running servers have the newest table.
    cluster.run_command("blocklist", "add", 999_999, expected_status=None)
    with unmount_store(store):
        for server in current:
            server.pause()
        cluster.etcd_members[0].erase_data()
        cluster.etcd_members[0].restart()
        stale.restart(wait_until_ready=False)
        assert "server-1, server-2" in wait_for_blocked_recovery(cluster)
        for server in current:
            server.resume()
        assert wait_for_leader(cluster)["rollout"]["phase"] == "aborted"


def test_rollback_is_acknowledged_only_when_the_store_has_it(cluster, store):
    cluster.run_command("activate", "v2")
    with unmount_store(store):
        rollback = cluster.start_command("rollback", "--from", "v2")
        cluster.wait_for_status(lambda status: status["active"]["version"] == "v1")
        with pytest.raises(subprocess.TimeoutExpired):
            rollback.wait(timeout=2)
    assert rollback.wait(timeout=120) == 0, rollback.communicate()

    cluster_id = cluster.get_status()["cluster_id"]
    for process in cluster.processes.values():
        process.erase_data()
    cluster.controllers[0].argv.append(f"--recover-cluster-id={cluster_id}")
    for process in cluster.processes.values():
        process.restart(wait_until_ready=False)
    status = wait_for_leader(cluster)
    assert (status["active"]["version"], status["epoch"]) == ("v1", 3 + SKIPPED_EPOCH_COUNT)


@pytest.mark.parametrize("source", ["flag", "old backup"])
def test_epoch_of_an_unacknowledged_rollback_is_not_reused(cluster, store, tmp_path, source):
    (etcd,) = cluster.etcd_members
    store.build_version("v3", make_catalog().perturb_shards([1]))
    run_etcdctl(etcd, "snapshot", "save", tmp_path / "backup.db")
    cluster.run_command("activate", "v2")
    cluster_id = cluster.get_status()["cluster_id"]

    def wait_for_epoch(version):
        def try_search():
            answer = cluster.try_search(make_queries(1)[0])
            return answer and answer.version == version and answer

        return wait_until(try_search, f"an answer from {version}").epoch

    with unmount_store(store):
        with cluster.start_command("rollback", "--from=v2") as rollback:
            try:
                rollback_epoch = wait_for_epoch("v1")
            finally:
                rollback.kill()
        for process in cluster.processes.values():
            process.erase_data()
    if source == "flag":
        cluster.controllers[0].argv.append(f"--recover-cluster-id={cluster_id}")
    else:
        restore_etcd_member(etcd, tmp_path / "backup.db")
    for process in [etcd, *cluster.servers]:
        process.restart(wait_until_ready=False)
    for server in cluster.servers:
        wait_until(lambda server=server: server.read_log().count("serves HTTP") == 2, "the start")
    cluster.controllers[0].restart()
    recovered_epoch = wait_for_epoch("v2")
    assert recovered_epoch > rollback_epoch
    cluster.run_command("retire")
    cluster.run_command("rollout", "v3")
    assert wait_for_epoch("v3") > recovered_epoch


def encode_router_report(name, peer_address, cluster_id, table_number):
    report = b""
    for field_number, text in [(1, name), (3, peer_address), (4, cluster_id)]:
        report += bytes([field_number << 3 | 2, len(text)]) + text.encode()
    report += bytes([5 << 3])
    while table_number >= 0x80:
        report += bytes([table_number & 0x7F | 0x80])
        table_number >>= 7
    return report + bytes([table_number])


@pytest.mark.slow
def test_operator_discards_the_table_of_an_unreachable_process(cluster):
    (etcd,) = cluster.etcd_members
    key = "/lockstep/routers/lost"
    with reserve_address() as address:
        cluster_id = cluster.get_status()["cluster_id"]
        report = encode_router_report("lost", address, cluster_id, 5 * TABLE_NUMBERS_PER_EPOCH)
        run_etcdctl(etcd, "put", key, os.fsdecode(report))
        assert f"process lost at {address}" in wait_for_blocked_recovery(cluster)
        cluster.run_command("remove-node", "lost")
        status = wait_for_leader(cluster)
    assert (status["active"]["version"], status["epoch"]) == ("v1", 6)
    run_etcdctl(etcd, "del", key)
    assert "v2: active, epoch 7" in cluster.run_command("rollout", "v2").stdout


@pytest.mark.slow
@pytest.mark.parametrize("is_cold_backup", [False, True])
def test_restore_of_etcd_and_the_store_waits_for_a_server(cluster, store, tmp_path, is_cold_backup):
    (etcd,) = cluster.etcd_members
    cluster.run_command("blocklist", "add", 1)
    stopped_servers = cluster.servers if is_cold_backup else []
    for server in stopped_servers:
        server.kill()
    live_count = len(cluster.servers) - len(stopped_servers)
    cluster.wait_for_status(
        lambda status: sum(node["live"] for node in status["nodes"]) == live_count
    )
    run_etcdctl(etcd, "snapshot", "save", tmp_path / "backup.db")
    backup_paths = set(store.path.glob("control/*/*/*"))
    for server in stopped_servers:
        server.restart()
    cluster.run_command("blocklist", "add", 2)
    for process in cluster.controllers + cluster.servers:
        process.kill()
    etcd.erase_data()
    restore_etcd_member(etcd, tmp_path / "backup.db")
    for path in set(store.path.glob("control/*/*/*")) - backup_paths:
        path.unlink()

    for process in [etcd, *cluster.controllers]:
        process.restart(wait_until_ready=False)
    assert "server-0" in wait_for_blocked_recovery(cluster)
    for server in cluster.servers:
        server.restart(wait_until_ready=False)
    cluster.run_command("blocklist", "add", 3)
    assert cluster.run_command("blocklist", "list").stdout.split() == ["1", "2", "3"]


@pytest.mark.slow
def test_starting_server_does_not_answer_the_leader_with_an_empty_table(cluster, tmp_path):
    backup = ControlStateBackup(cluster, tmp_path)
    cluster.run_command("abort", "v2")
    cluster.run_command("blocklist", "add", 1)
    backup.restore_state()
    for process in cluster.etcd_members + cluster.controllers:
        process.restart(wait_until_ready=False)
    wait_for_blocked_recovery(cluster)
    # A server loads its table after it has waited for this etcd member, which never responds.
    with socket.create_server(("127.0.0.1", 0)) as silent_member:
        endpoints_flag = f"--etcd-endpoints=127.0.0.1:{silent_member.getsockname()[1]}"
        for server in cluster.servers:
            server.argv = [flag for flag in server.argv if "--etcd-endpoints=" not in flag]
            server.restart(endpoints_flag, wait_until_ready=False)
        status = wait_for_leader(cluster)
    assert (status["rollout"]["phase"], status["blocked_id_count"]) == ("aborted", 1)


def test_restore_of_etcd_does_not_return_a_removed_router(store, start_cluster, tmp_path):
    store.build_version("v1", make_catalog())
    cluster = start_cluster(routers=2)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    (etcd,) = cluster.etcd_members
    run_etcdctl(etcd, "snapshot", "save", tmp_path / "backup.db")
    cluster.routers[1].kill()
    cluster.wait_for_status(lambda status: status["missing_routers"])
    cluster.run_command("remove-node", cluster.routers[1].name)
    etcd.erase_data()
    restore_etcd_member(etcd, tmp_path / "backup.db")
    etcd.restart()
    controller = cluster.controllers[0]
    wait_until(
        lambda: controller.get_metric("lockstep_controller_adopted_tables_total"), "the recovery"
    )
    status = cluster.wait_for_status(lambda status: len(status["routers"]) == 1)
    assert not status["missing_routers"]


def test_server_with_a_new_disk_does_not_answer_from_a_restored_epoch(cluster, tmp_path):
    (etcd,) = cluster.etcd_members
    run_etcdctl(etcd, "snapshot", "save", tmp_path / "backup.db")
    cluster.run_command("activate", "v2")
    for process in cluster.processes.values():
        process.erase_data()
    restore_etcd_member(etcd, tmp_path / "backup.db")
    for process in [etcd, *cluster.servers]:
        process.restart(wait_until_ready=False)
    server, query = cluster.servers[0], make_queries(1)[0]
    wait_until(
        lambda: (
            cluster.try_search(query, 1, server)
            or "store has epoch 2" in server.log_path.read_text()
        ),
        "the comparison with the store",
    )
    assert not cluster.try_search(query, 1, server)
    cluster.controllers[0].restart()
    assert wait_until(lambda: cluster.try_search(query, 1, server), "an answer").version == "v2"
