"""An emptied etcd starts no new cluster while servers of the lost one may still run."""

import contextlib
import shutil

import lockstep
import numpy as np
import pytest
from harness import wait_until
from harness.backups import SKIPPED_EPOCH_COUNT
from harness.binary import format_flags
from harness.catalog import Catalog
from harness.etcd import restore_etcd_member, run_etcdctl
from harness.known_issues import check_guarantee, mark_known_issue
from harness.recovery import (
    BUSY_EXIT_STATUS,
    is_item_returned,
    restart_processes,
    run_until_not_busy,
    start_cluster_with_takedown,
    wait_for_live_nodes,
)
from harness.search import call_search_service, make_request
from harness.servers import reserve_address
from harness.upserts import run_upsert

pytestmark = pytest.mark.slow


@pytest.fixture
def cluster(store, start_cluster):
    return start_cluster_with_takedown(store, start_cluster)


def replace_flags(argv, flags):
    prefixes = tuple(f"--{name}=" for name in flags)
    return [flag for flag in argv if not flag.startswith(prefixes)] + format_flags(flags)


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


def restart_with_two_empty_servers(cluster):
    """Leaves the third server stopped, with its disk."""
    cluster.servers[2].kill()
    processes = cluster.etcd_members + cluster.controllers + cluster.servers[:2]
    for process in processes:
        process.erase_data()
    restart_processes(processes)
    cluster.wait_for_status(lambda status: len(status["nodes"]) == len(status["routers"]) == 2)


def test_takedown_in_an_emptied_etcd_covers_unregistered_servers(cluster):
    old_servers = cluster.servers
    with reserve_address() as unreachable_address:
        for server in old_servers:
            server.argv = replace_flags(server.argv, {"etcd-endpoints": unreachable_address})
        restart_processes(old_servers)
        assert is_item_returned(cluster, old_servers[0], 2)
        restart_etcd_with_new_servers(cluster, 1)
        # The leader's wait for the old servers does not count against this timeout.
        arguments = ["blocklist", "add", 2, "--controller-timeout=5s"]
        refusal = cluster.run_command(*arguments, expected_status=1).stderr
    assert "no elected controller" not in refusal
    assert "server-0, server-1, server-2 have not registered" in refusal


@pytest.mark.parametrize("remedy", ["servers", "flag", "deletion"])
def test_rollout_in_an_emptied_etcd_does_not_exclude_unregistered_servers(cluster, store, remedy):
    cluster_id = cluster.get_status()["cluster_id"]
    old_servers = cluster.servers
    for server in old_servers:
        server.kill()
    # A rollout needs --min-replicas nodes.
    restart_etcd_with_new_servers(cluster, 2)
    refusal = cluster.run_command("rollout", "v2", expected_status=1).stderr
    assert f"--recover-cluster-id {cluster_id}" in refusal
    assert f"delete control/{cluster_id}/tables/" in refusal

    if remedy == "servers":
        restart_processes(old_servers)
        wait_for_live_nodes(cluster, 5)
    elif remedy == "flag":
        cluster.controllers[0].restart(f"--recover-cluster-id={cluster_id}")
        cluster.wait_for_status(lambda status: status["epoch"] > 0)
        for server in old_servers:
            cluster.run_command("remove-node", server.name)
    else:
        shutil.rmtree(store.path / "control" / cluster_id / "tables")
    cluster.run_command("rollout", "v2")
    status = cluster.get_status()
    assert (status["cluster_id"] == cluster_id) == (remedy != "deletion")
    assert "other_cluster" not in [problem["name"] for problem in status["problems"]]
    assert not is_item_returned(cluster, cluster.processes["new-0"], 1)


def test_rollout_after_the_loss_of_most_disks_does_not_repeat_an_epoch(cluster):
    cluster_id = cluster.get_status()["cluster_id"]
    restart_with_two_empty_servers(cluster)
    output = cluster.run_command("rollout", "v2").stdout
    assert f"v2: active, epoch {2 + SKIPPED_EPOCH_COUNT}" in output
    assert cluster.get_status()["cluster_id"] == cluster_id
    returned = cluster.servers[2]
    returned.restart()
    cluster.run_command("blocklist", "add", 2)
    assert not any(is_item_returned(cluster, returned, item_id) for item_id in [1, 2])


def test_etcd_backup_from_before_a_resumption_loses_no_takedown(cluster, tmp_path):
    (etcd,) = cluster.etcd_members
    run_etcdctl(etcd, "snapshot", "save", tmp_path / "backup.db")
    restart_with_two_empty_servers(cluster)
    cluster.run_command("rollout", "v2")
    cluster.run_command("remove-node", "server-2")
    cluster.run_command("blocklist", "add", 2)
    epoch = cluster.get_status()["epoch"]
    for process in cluster.processes.values():
        process.erase_data()
    restore_etcd_member(etcd, tmp_path / "backup.db")
    restart_processes(cluster.processes.values())
    assert run_until_not_busy(cluster, "blocklist", "list").stdout.split() == ["1", "2"]
    status = cluster.wait_for_status(lambda status: status["epoch"] >= epoch)
    assert status["active"]["version"] == "v2"
    assert not any(is_item_returned(cluster, server, 2) for server in cluster.servers)


def test_python_rollout_resumes_a_lost_cluster(cluster):
    restart_with_two_empty_servers(cluster)
    with lockstep.AdminClient([item.grpc_address for item in cluster.controllers]) as admin:
        assert admin.roll_out("v2").epoch == 2 + SKIPPED_EPOCH_COUNT


@pytest.mark.parametrize("command", [["rollback"], ["rollout", "deletion", "--dry-run"]])
def test_first_command_after_the_loss_of_most_disks_succeeds(cluster, store, command):
    cluster.run_command("rollout", "v2")
    run_upsert(store, "deletion", "v2", delete_ids=np.array([5]))
    # The store's table predates this change.
    cluster.run_command("blocklist", "add", 2)
    restart_with_two_empty_servers(cluster)
    cluster.run_command(*command)
    assert cluster.run_command("blocklist", "list").stdout.split() == ["1", "2"]


def test_loss_of_most_disks_keeps_the_upserts(cluster, store):
    run_upsert(store, "deletion", "v1", delete_ids=np.array([5]))
    cluster.run_command("rollout", "deletion")
    restart_with_two_empty_servers(cluster)
    assert "would return" in cluster.run_command("rollout", "v2", expected_status=1).stderr
    assert not is_item_returned(cluster, cluster.servers[0], 5)
    cluster.run_command("blocklist", "add", 2, expected_status=BUSY_EXIT_STATUS)
    cluster.run_command("remove-node", cluster.servers[2].name)
    cluster.run_command("blocklist", "add", 2)


def restart_with_empty_disks(cluster, servers):
    for process in cluster.processes.values():
        process.erase_data()
    restart_processes(cluster.etcd_members + cluster.controllers + servers)
    wait_for_live_nodes(cluster, len(servers))


@pytest.mark.parametrize("earlier_id", ["0" * 16, "f" * 16])
def test_refusal_recommends_the_later_of_two_lost_clusters(cluster, store, earlier_id):
    first_id = cluster.get_status()["cluster_id"]
    restart_with_empty_disks(cluster, cluster.servers)
    cluster.run_command("rollout", "v2")
    second_id = cluster.get_status()["cluster_id"]
    # The ids are random, and this fixes the order in which the store lists the two.
    (store.path / "control" / first_id).rename(store.path / "control" / earlier_id)
    restart_with_empty_disks(cluster, cluster.servers[:2])
    refusal = cluster.run_command("blocklist", "add", 2, expected_status=BUSY_EXIT_STATUS).stderr
    assert f"--recover-cluster-id {second_id}" in refusal
    assert f"cluster {first_id} has used these addresses too" in refusal


def test_running_cluster_with_an_equal_etcd_endpoint_is_not_lost(cluster, store, start_cluster):
    second = start_cluster(nodes=3, routers=1)
    with reserve_address() as common_address:
        for member in [cluster, second]:
            endpoints = f"{member.etcd_members[0].grpc_address},{common_address}"
            (controller,) = member.controllers
            controller.argv = replace_flags(controller.argv, {"etcd-endpoints": endpoints})
            controller.restart()
        first_id = cluster.get_status()["cluster_id"]
        endpoints_path = store.path / "control" / first_id / "etcd-endpoints"
        wait_until(lambda: common_address in endpoints_path.read_text(), "the saved endpoints")
        second.run_command("rollout", "v2")
        assert second.get_status()["cluster_id"] != first_id


def test_new_cluster_that_ignores_blocklists_resumes_no_stopped_one(cluster):
    first_id = cluster.get_status()["cluster_id"]
    cluster.controllers[0].argv.append("--ignore-other-blocklists")
    restart_with_empty_disks(cluster, cluster.servers[:2])
    cluster.run_command("rollout", "v2")
    status = cluster.get_status()
    assert status["epoch"] == 1 and status["cluster_id"] != first_id


LOOKS_LOST = mark_known_issue("P12: with a blocklist flag, the stopped cluster counts as lost")


@pytest.mark.parametrize("has_blocklist_flag", [False, pytest.param(True, marks=LOOKS_LOST)])
def test_second_cluster_does_not_resume_a_stopped_one(cluster, tmp_path, has_blocklist_flag):
    before = cluster.get_status()
    if not has_blocklist_flag:
        cluster.controllers[0].argv.remove("--inherit-other-blocklists")
    for process in cluster.processes.values():
        process.kill()
        if process.data_directory.exists():
            process.data_directory.rename(tmp_path / f"disk-{process.name}")
    restart_processes([*cluster.etcd_members, *cluster.controllers, *cluster.servers[:2]])
    wait_for_live_nodes(cluster, 2)
    expected_status = 0 if has_blocklist_flag else BUSY_EXIT_STATUS
    cluster.run_command("rollout", "v2", expected_status=expected_status)
    cluster.run_command("blocklist", "remove", 1, expected_status=expected_status)

    for process in cluster.processes.values():
        process.erase_data()
        if (disk := tmp_path / f"disk-{process.name}").exists():
            disk.rename(process.data_directory)
    restart_processes(cluster.processes.values())
    blocked_ids = run_until_not_busy(cluster, "blocklist", "list").stdout.split()
    check_guarantee(blocked_ids == ["1"], "the second cluster has unblocked item 1 in the first")
    after = cluster.get_status()
    assert all(after[field] == before[field] for field in ["cluster_id", "epoch"])
    assert after["active"]["version"] == "v1"
    assert not any(is_item_returned(cluster, server, 1) for server in cluster.servers)


@pytest.mark.parametrize(("server_count", "blocked_ids"), [(3, []), (2, ["item-1"])])
def test_loss_of_every_disk_keeps_the_upserts(
    store, start_cluster, tmp_path, server_count, blocked_ids
):
    """Runs on ivf, cells and string ids."""
    random = np.random.default_rng(0)
    rows = random.choice(random.standard_normal((250, 32)), 24_600)
    rows = (rows + 0.3 * random.standard_normal(rows.shape)).astype(np.float32)
    queries, vectors = rows[:600], rows[600:]
    ids_path, deleted_path = tmp_path / "ids.txt", tmp_path / "deleted.txt"
    ids_path.write_text("".join(f"item-{item_id}\n" for item_id in range(len(vectors))))
    deleted_path.write_text("item-5\n")
    flags = {"index": "ivf", "sharding": "cells", "string_ids": ids_path}
    for name in ["v1", "v2"]:
        store.build_version(name, Catalog(vectors, None), queries, **flags)
    run_upsert(store, "deletion", "v1", delete_ids=deleted_path)
    cluster = start_cluster(servers=3)
    cluster.run_command("rollout", "v1", "--wait-for=complete")
    cluster.run_command("rollout", "deletion")
    for item_id in blocked_ids:
        cluster.run_command("blocklist", "add", item_id)
    cluster_id = cluster.get_status()["cluster_id"]
    (controller,) = cluster.controllers
    controller.argv.remove("--inherit-other-blocklists")
    restart_with_empty_disks(cluster, cluster.servers[:server_count])

    # A second cluster beside a stopped one looks the same, so the operator must choose.
    expected_status = 1 if server_count == 3 else BUSY_EXIT_STATUS
    for command in ["blocklist add item-2", "rollout v2", "rollout deletion --dry-run", "rollback"]:
        refusal = cluster.run_command(*command.split(), expected_status=expected_status).stderr
        assert f"--recover-cluster-id {cluster_id}" in refusal
        assert "--inherit-other-blocklists or --ignore-other-blocklists" in refusal
    assert cluster.get_status()["epoch"] == 0

    controller.restart(f"--recover-cluster-id={cluster_id}")
    cluster.wait_for_status(lambda status: status["epoch"] == 2 + SKIPPED_EPOCH_COUNT)
    assert "would return" in cluster.run_command("rollout", "v2", expected_status=1).stderr
    server = cluster.servers[0]
    for row in [1, 2, 5]:
        request = make_request(vectors[row], k=100)
        # A smaller k skips shards, which may still be loading.
        wait_until(lambda row=row: cluster.try_search(vectors[row], k=10_000), "an answer")
        is_returned = f"item-{row}" in call_search_service(server, "Search", request).string_ids
        assert is_returned == (f"item-{row}" not in ["item-5", *blocked_ids])
