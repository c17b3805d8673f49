"""The procedures of docs/operations/recovery.md."""

import re

import pytest
from harness import (
    REPOSITORY,
    BackgroundLoad,
    make_catalog,
    make_queries,
    run_lockstep,
    wait_until,
)
from harness.etcd import get_flag, restore_etcd_member, run_etcdctl
from harness.replicas import has_replica_count
from harness.servers import reserve_address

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
    assert "v1: active, epoch 3" in cluster.run_command("rollback", "--from=v2").stdout


@pytest.fixture
def start_active_cluster(store, start_cluster):
    store.build_version("v1", make_catalog())
    store.build_version("v2", make_catalog(seed=1, space="model-b"))

    def start(**flags):
        cluster = start_cluster(**flags)
        cluster.run_command("rollout", "v1", "--wait-for=complete")
        return cluster

    return start


def get_member_ids(member):
    rows = [line.split(", ") for line in run_etcdctl(member, "member", "list").stdout.splitlines()]
    return {row[2]: row[0] for row in rows}


def test_member_that_lost_its_disk_is_replaced(start_active_cluster):
    cluster = start_active_cluster(etcd_members=3, controllers=2)
    lost, survivor, third = cluster.etcd_members
    old_id = get_member_ids(survivor)[lost.name]
    with BackgroundLoad(cluster, QUERIES) as load:
        lost.erase_data()
        cluster_id = advance_to_epoch_2(cluster)
        lost.restart()
        assert get_member_ids(lost)[lost.name] != old_id
        third.kill()
        check_continuation(cluster, cluster_id)
    assert load.check_answers() <= {"v1", "v2"}


def test_member_with_a_new_name_replaces_a_stopped_one(start_cluster, tmp_path):
    cluster = start_cluster(etcd_members=3)
    *survivors, replaced = cluster.etcd_members
    with reserve_address() as client_address, reserve_address() as peer_address:
        peers = get_flag(replaced, "initial-cluster").partition("=")[2].split(",")[:2]
        argv = [*replaced.argv[: replaced.argv.index("--") + 1], "--name=new"]
        argv += [
            f"--data-dir={tmp_path}/new",
            f"--initial-cluster={','.join(peers)},new=http://{peer_address}",
        ]
        argv += [
            f"--{kind}-client-urls=http://{client_address}" for kind in ["listen", "advertise"]
        ]
        argv += [
            f"--{kind}-peer-urls=http://{peer_address}" for kind in ["listen", "initial-advertise"]
        ]
        member = cluster.add_process("new", "etcd", argv, tmp_path, client_address, client_address)
        wait_until(lambda: "omits the running member" in member.read_log(), "the refusal")
        assert set(get_member_ids(replaced)) == {"etcd-0", "etcd-1", "etcd-2"}
        # Its connections stay open, as those of a host that lost power do.
        replaced.pause()
        wait_until(member.is_ready, "the new member")
    replaced.kill()
    assert set(get_member_ids(member)) == {"etcd-0", "etcd-1", "new"}
    survivors[0].kill()
    wait_until(lambda: run_etcdctl(member, "put", "key", "value", check=False).returncode == 0)


@pytest.mark.parametrize("initial_state", ["new", "existing"])
def test_member_that_lost_its_disk_does_not_elect_a_stale_member(start_cluster, initial_state):
    lost, current, stale = start_cluster(etcd_members=3).etcd_members
    stale.kill()
    wait_until(lambda: run_etcdctl(current, "put", "key", "value", check=False).returncode == 0)
    lost.erase_data()
    current.kill()
    # etcd's own check of "new" needs a running peer, and "existing" needs one to start at all.
    if initial_state == "existing":
        stale.restart(wait_until_ready=False)
        wait_until(lambda: stale.read_log().count("serving peer traffic") == 2, "the peer port")
    lost.restart(f"--initial-cluster-state={initial_state}", wait_until_ready=False)
    wait_until(lambda: "has no etcd log" in lost.read_log(), "the first warning")
    if initial_state == "new":
        stale.restart(wait_until_ready=False)
    wait_until(lambda: lost.read_log().count("has no etcd log") >= 3, "several election timeouts")
    assert not stale.is_ready()

    current.restart()
    wait_until(lost.is_ready, "the replacement")
    assert run_etcdctl(lost, "get", "key").stdout.split() == ["key", "value"]


def test_systemd_unit_starts_and_replaces_members_configured_by_variables(start_cluster):
    unit = (REPOSITORY / "deploy/systemd/lockstep-etcd.service").read_text()
    _, *arguments = re.search(r"^ExecStart=(.*)", unit, re.MULTILINE)[1].split()
    cluster = start_cluster(etcd_members=3)
    names = ["name", "initial-cluster", "initial-advertise-peer-urls", "advertise-client-urls"]
    names += [f"listen-{kind}-urls" for kind in ["peer", "client", "metrics"]]
    for member in cluster.etcd_members:
        member.erase_data()
        variables = [
            f"ETCD_{name.upper().replace('-', '_')}={get_flag(member, name).partition('=')[2]}"
            for name in names
        ]
        variables.append("ETCD_INITIAL_CLUSTER_STATE=new")
        data_flag = get_flag(member, "data-dir")
        member.argv = ["/usr/bin/env", *variables, member.argv[0], *arguments, data_flag]
    start_members(cluster)
    lost = cluster.etcd_members[0]
    old_id = get_member_ids(lost)[lost.name]
    lost.erase_data()
    lost.restart()
    assert get_member_ids(lost)[lost.name] != old_id


@pytest.mark.parametrize(
    ("flag", "message"),
    [
        ("--data-dir=", "--data-dir=VALUE"),
        ("--name=b", "including b"),
        ("--listen-peer-urls=2380", "must be one URL"),
    ],
)
def test_etcd_command_names_an_invalid_setting(tmp_path, flag, message):
    flags = ["--name=a", f"--data-dir={tmp_path}", "--listen-peer-urls=http://127.0.0.1:0"]
    flags += ["--initial-cluster=a=http://127.0.0.1:0", flag]
    assert message in run_lockstep("etcd", "--", *flags, expected_status=1).stderr


@pytest.mark.parametrize("backup", ["old", "none"])
def test_store_refills_etcd_under_load(start_active_cluster, tmp_path, backup):
    cluster = start_active_cluster(etcd_members=3, controllers=2)
    run_etcdctl(cluster.etcd_members[0], "snapshot", "save", tmp_path / "backup.db")
    cluster_id = advance_to_epoch_2(cluster)
    with BackgroundLoad(cluster, QUERIES, min_epoch=2) as load:
        for member in cluster.etcd_members:
            member.erase_data()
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
    for role in ["etcd", "controller", "node", "router"]:
        for process in cluster.list_processes(role):
            process.restart(wait_until_ready=role in ("etcd", "controller"))
    check_continuation(cluster, cluster_id)
    assert cluster.search(QUERIES["model-a"][0], min_epoch=3).version == "v1"


def test_reserved_etcd_member_serves_no_node_and_may_fail(start_active_cluster):
    flags = {f"{role}_flag": ["--reserve-etcd-member"] for role in ["node", "router", "controller"]}
    cluster = start_active_cluster(etcd_members=3, nodes=6, **flags)
    reserved = min(cluster.etcd_members, key=lambda member: member.grpc_address)
    watcher_count = len(cluster.routers + cluster.controllers)
    wait_until(lambda: reserved.get_metric("etcd_debugging_mvcc_watcher_total") == watcher_count)
    with BackgroundLoad(cluster, QUERIES) as load:
        reserved.pause()
        check_continuation(cluster, advance_to_epoch_2(cluster))
    assert load.check_answers() <= {"v1", "v2"}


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
