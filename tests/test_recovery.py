"""The procedures of docs/recovery.md."""

import shutil

import pytest
from harness import BackgroundLoad, make_catalog, make_queries, wait_until
from harness.etcd import get_flag, restore_etcd_member, run_etcdctl
from harness.replicas import has_replica_count

QUERIES = {"model-a": make_queries(20), "model-b": make_queries(20, seed=1001)}
BLOCKED_ID = "123456789"


def start_members(cluster):
    for member in cluster.etcd_members:
        member.restart(wait_until_ready=False)
    wait_until(lambda: all(member.is_ready() for member in cluster.etcd_members), "etcd")


def advance_to_epoch_2(cluster):
    cluster.run_command("rollout", "v2", "--wait-for=complete", "--retain=0s")
    cluster.run_command("blocklist", "add", BLOCKED_ID)
    return cluster.get_status()["cluster_id"]


def check_continuation(cluster, cluster_id):
    status = cluster.wait_for_status(
        lambda status: status["blocked_id_count"] == 1 and has_replica_count(status)
    )
    assert (status["cluster_id"], status["epoch"]) == (cluster_id, 2)
    assert cluster.run_command("blocklist", "list").stdout.split() == [BLOCKED_ID]
    assert "v1: active, epoch 3" in cluster.run_command("rollback").stdout


@pytest.fixture
def start_active_cluster(store, start_cluster):
    store.build_version("v1", make_catalog())
    store.build_version("v2", make_catalog(seed=1, space="model-b"))

    def start(**flags):
        cluster = start_cluster(**flags)
        cluster.run_command("rollout", "v1", "--wait-for=complete")
        return cluster

    return start


def test_member_that_lost_its_disk_is_replaced(start_active_cluster):
    cluster = start_active_cluster(etcd_members=3, controllers=2)
    lost, survivor, third = cluster.etcd_members
    with BackgroundLoad(cluster, QUERIES) as load:
        lost.erase_data()
        cluster_id = advance_to_epoch_2(cluster)
        members = run_etcdctl(survivor, "member", "list").stdout.splitlines()
        member_id = next(line.split(",")[0] for line in members if f" {lost.name}," in line)
        peer_urls = get_flag(lost, "listen-peer-urls").replace("listen-", "")
        # etcd refuses a change of membership until its members have been connected for 5 s.
        for change in [["remove", member_id], ["add", lost.name, peer_urls]]:
            wait_until(
                lambda c=change: run_etcdctl(survivor, "member", *c, check=False).returncode == 0
            )
        lost.restart("--initial-cluster-state=existing")
        third.kill()
        check_continuation(cluster, cluster_id)
    assert load.check_answers() <= {"v1", "v2"}


@pytest.mark.parametrize("backup", ["old", "none"])
def test_nodes_and_routers_restore_etcd(start_active_cluster, store, tmp_path, backup):
    cluster = start_active_cluster(etcd_members=3, controllers=2)
    run_etcdctl(cluster.etcd_members[0], "snapshot", "save", tmp_path / "backup.db")
    cluster_id = advance_to_epoch_2(cluster)
    with BackgroundLoad(cluster, QUERIES, min_epoch=2) as load:
        for member in cluster.etcd_members:
            member.erase_data()
        shutil.rmtree(store.path / "control")
        for member in cluster.etcd_members if backup == "old" else []:
            restore_etcd_member(member, tmp_path / "backup.db")
        start_members(cluster)
        check_continuation(cluster, cluster_id)
        load.wait_for_queries()
    assert load.check_answers() == {"v1", "v2"}


def test_store_restores_a_cluster_that_lost_every_disk(start_active_cluster):
    cluster = start_active_cluster()
    cluster_id = advance_to_epoch_2(cluster)
    for process in cluster.processes.values():
        process.erase_data()
    cluster.controllers[0].argv.remove("--inherit-other-blocklists")
    for role in ["etcd", "controller", "node", "router"]:
        for process in cluster.list_processes(role):
            process.restart()
    refusal = cluster.run_command("rollout", "v2", expected_status=1).stderr
    assert f"--recover-cluster-id {cluster_id}" in refusal
    cluster.controllers[0].restart(f"--recover-cluster-id={cluster_id}")
    check_continuation(cluster, cluster_id)
    assert cluster.search(QUERIES["model-a"][0], min_epoch=3).version == "v1"


def test_outage_of_etcd_unloads_nothing(start_active_cluster):
    cluster = start_active_cluster(controller_flag=["--repair-grace-period=5s"], nodes=6)
    etcd = cluster.etcd_members[0]
    with BackgroundLoad(cluster, QUERIES) as load:
        etcd.pause()
        wait_until(
            lambda: all(
                node.get_metric("lockstep_etcd_failed_calls_total") > 5 for node in cluster.nodes
            )
        )
        etcd.resume()
        cluster.run_command("rollout", "v1", "--wait-for=complete")
        cluster.wait_for_status(has_replica_count)
    assert load.check_answers() == {"v1"}
    assert sum(node.get_metric("lockstep_node_replica_loads_total") for node in cluster.nodes) == 18
