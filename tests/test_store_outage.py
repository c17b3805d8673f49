"""During an outage of the store, no command takes effect, and repairs continue."""

import threading

import pytest
from harness import BackgroundLoad, SearchError, make_queries, wait_until
from harness.backups import ClusterBackup, unmount_store
from harness.recovery import (
    BUSY_EXIT_STATUS,
    CATALOG,
    delete_item,
    restart_processes,
    start_cluster_with_takedown,
    wait_for_answer,
    wait_for_live_nodes,
    wait_for_problem,
)
from harness.replicas import has_replica_count

pytestmark = pytest.mark.slow
REPAIR_FLAGS = {"nodes": 6, "controller_flag": ["--repair-grace-period=1s"]}


def wait_for_active_version(cluster, version):
    return cluster.wait_for_status(lambda status: status["active"]["version"] == version)


def kill_node_and_wait_for_repair(cluster):
    cluster.nodes[0].kill()
    wait_for_live_nodes(cluster, len(cluster.nodes) - 1)
    return cluster.wait_for_status(has_replica_count)


def test_activation_takes_effect_only_when_the_store_has_it(store, start_cluster):
    cluster = start_cluster_with_takedown(store, start_cluster)
    cluster.run_command("rollout", "v2", "--hold")
    with unmount_store(store):
        result = cluster.run_command("activate", "v2", expected_status=BUSY_EXIT_STATUS)
        assert "the store is unavailable" in result.stderr
        assert wait_for_answer(cluster, cluster.servers[0]).version == "v1"
    cluster.run_command("activate", "v2")
    assert "v1: active, epoch 3" in cluster.run_command("rollback", "--from=v2").stdout


@pytest.mark.parametrize("etcd_content", ["empty", "backup"])
def test_no_epoch_is_served_before_it_is_durable(store, start_cluster, etcd_content):
    cluster = start_cluster_with_takedown(store, start_cluster)
    backup = ClusterBackup(cluster)
    cluster.run_command("rollout", "v2", "--retain=1h")
    with unmount_store(store):
        cluster.run_command("rollback", "--from=v2", expected_status=BUSY_EXIT_STATUS)
        for server in cluster.servers:
            answer = wait_for_answer(cluster, server)
            assert (answer.version, answer.epoch) == ("v2", 2)
        for process in cluster.processes.values():
            process.erase_data()
    if etcd_content == "backup":
        backup.restore_etcd()
    restart_processes(cluster.processes.values())
    answer = wait_for_answer(cluster, cluster.servers[0])
    assert (answer.version, answer.epoch) == ("v2", 2)
    cluster.run_command("retire")
    assert "v3: active, epoch 3" in cluster.run_command("rollout", "v3").stdout


def test_rollback_that_waited_for_the_store_survives_the_loss_of_every_disk(store, start_cluster):
    cluster = start_cluster_with_takedown(store, start_cluster)
    cluster.run_command("rollout", "v2", "--retain=1h")
    with unmount_store(store):
        rollback = cluster.start_command("rollback", "--from=v2")
        wait_for_problem(cluster, "store_error")
        assert rollback.poll() is None
    assert rollback.wait(timeout=120) == 0, rollback.communicate()
    for process in cluster.processes.values():
        process.erase_data()
    restart_processes(cluster.processes.values())
    answer = wait_for_answer(cluster, cluster.servers[0])
    assert (answer.version, answer.epoch) == ("v1", 3)


def test_new_leader_repairs_replicas_without_the_store(store, start_cluster):
    cluster = start_cluster_with_takedown(store, start_cluster, **REPAIR_FLAGS)
    with BackgroundLoad(cluster, {CATALOG.space: make_queries(20)}) as load, unmount_store(store):
        cluster.controllers[0].restart()
        wait_for_problem(cluster, "store_error")
        with pytest.raises(SearchError, match=r"UNAVAILABLE.*store"):
            delete_item(cluster.routers[0], 5)
        kill_node_and_wait_for_repair(cluster)
    assert load.list_errors() == []
    cluster.run_command("rollout", "v2")


def test_hanging_append_stops_no_repair_and_is_adopted(mock_s3, start_cluster):
    cluster = start_cluster_with_takedown(mock_s3.make_store(), start_cluster, **REPAIR_FLAGS)
    cluster.run_command("rollout", "v2", "--hold")
    store_resumed = threading.Event()

    def delay_append(request):
        if request.method == "PUT" and "/log/" in request.path:
            store_resumed.wait()

    mock_s3.intercept_request = delay_append
    with BackgroundLoad(cluster, {CATALOG.space: make_queries(20)}) as load:
        try:
            result = cluster.run_command("activate", "v2", expected_status=BUSY_EXIT_STATUS)
            assert "may take effect" in result.stderr
            assert kill_node_and_wait_for_repair(cluster)["active"]["version"] == "v1"
        finally:
            store_resumed.set()
        assert wait_for_active_version(cluster, "v2")["epoch"] == 2
        wait_until(lambda: cluster.search(CATALOG.vectors[0]).version == "v2")
        cluster.wait_for_status(has_replica_count)
    assert load.list_errors() == []
